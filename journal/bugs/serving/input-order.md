# ANS-19: the order of a sorted subquery was lost

**Found by:** the independent query tester.

**Symptom:** `(array_agg(id))[1]` over a sorted subquery, and `LIMIT 1` over `unnest`, picked other rows than
PostgreSQL.

**Cause:** DuckDB aggregates in parallel and turns a correlated LIMIT into a window, so neither keeps its input's order.

**Fix:** analysis/input_order.py makes the order explicit. The inner sort keys, or a function's ordinality, become
hidden outputs and the ORDER BY of the concatenating aggregate, the LIMIT or the `ARRAY(...)`.

**Cost and limits:** A sort for each such aggregate. Over a join, the keys are those of its ordered sources, and
PostgreSQL's own order depends on its plan.

**Test:** `test_input_order_reaches_aggregates_and_limits`

**Regression:** An independent tester found that `string_agg(tag) FROM orders, unnest(tags) tag` listed all first elements, then
all second ones. A function's ordinality is now a key only if the sources before it have an order too.
The same tester saw that an inner `ORDER BY (a, b)` was refused, so a row's fields are now keys of their own.

**Remainder:** An independent tester found that `DISTINCT ON` and `row_number() OVER (PARTITION BY ...)` lost the order too, on 400,000 rows. The keys of their only source are now appended to their order.
A window gets them only where that changes no frame and no rank: a further key would split its peers. So `last_value` or `array_agg` over a `RANGE` frame that ends at tied rows took those in any order, until a [second fix](query-order-in-windows-and-distinct-on.md).
Tests: `test_input_order_reaches_distinct_on`, `test_input_order_reaches_windows`.
