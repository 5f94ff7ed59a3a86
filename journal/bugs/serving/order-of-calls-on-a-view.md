# The elements of `unnest` on an unsorted view reached windows and aggregates out of order

> Superseded in part by [limit-over-a-lateral-call.md](limit-over-a-lateral-call.md)

Replaces [query-order-of-set-returning-calls.md](query-order-of-set-returning-calls.md)

DuckDB turns a lateral call into a join, so 10 of 200 rows had a wrong `row_number()`. Sorting by the ordinality alone interleaves the calls of
different rows. So does sorting by the input's values first, if two rows are equal.

Each source before a lateral source with an order now gets a row number, which precedes the ordinality in the keys of order-sensitive consumers. A call in
a subquery's select list gets the same two keys. The number is computed only if a consumer reads it. No planner moves a filter past that window, so the emitter
repeats the source's own conditions inside it, and lists the columns that are read. Ties of a window's `ORDER BY` now always follow the input's order.

Milliseconds on 2M rows of three elements, with two threads:

| Query | Before | After |
|---|---|---|
| `array_agg` of one row's elements | 10 | 13-15 |
| `array_agg` for each of 200,000 rows | 83-95 | 276-288 |
| `FROM v, unnest(stops) WHERE id > 9 LIMIT 5`, sorted | 23-25 | 1,148-1,241 |
| The same, exempt from the sort | 23-25 | 20-22 |

A first exemption covered any `LIMIT` over a view and one `unnest`. `WHERE stop <> id LIMIT 2` then returned the last elements, because a condition on both sides keeps
the join. The exemption now needs a condition that reads only the view. Cases with `stop IN (SELECT ...)` were dropped from the test: PostgreSQL's own join reorders them.

Test: `tests/serving/sql/dialect/test_call_order.py`.
