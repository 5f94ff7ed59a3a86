# DISTINCT ON and windows lost a sorted subquery's order

**Found by:** the independent tester of queries.

**Symptom:** On 400,000 rows, the latest row of each customer was wrong for one or two of 71. On 3,000 rows it was right.

**Cause:** The fix of ANS-19 passed the order only to concatenating aggregates and to LIMIT. DuckDB reads sorted rows in parallel.

**Fix:** The input's keys now break the ties of DISTINCT ON, of an outer ORDER BY with LIMIT, and of windows. They must not change a window's peers.
So they extend its ORDER BY only for ROWS frames and calls that read the whole partition, and otherwise become the call's own ORDER BY.
A first attempt kept the frame of `row_number`, and DuckDB refused a RANGE offset with two keys.

**Cost and limits:** More sort keys, and a sort for `OVER ()` on a sorted input. Ties stay unspecified in a ROWS frame
with EXCLUDE GROUP or TIES. Those after GROUP BY got [a later fix](query-order-through-groups.md).

**Test:** `test_input_order_reaches_distinct_on_and_windows`, `test_input_order_changes_no_peers_of_a_window`

**Regression,** found by the independent tester of the query fixes: `row_number() OVER ()` over `generate_series(1, 12) k, t LIMIT 3` sorted 24M rows by the series' ordinality.
PostgreSQL may read either side of such a join first, so windows and DISTINCT ON take no order from a first function in an inner join with a view. Outer joins and joins with
a subquery, which may be lateral, keep the sort. Test: `test_window_over_a_series_that_is_joined_with_a_view_streams`.
