# ANS-1: copies of a subquery chose different tied rows

**Found by:** the independent query tester.

**Symptom:** `(SELECT coalesce(amount, 0) ... ORDER BY day LIMIT 1)` gave 408 for 408.34.

**Cause:** The subquery is emitted once for the value and once for its display scale, and templates repeat it too.
Each copy picked its own row.

**Fix:** Inside an expression's subquery, LIMIT, OFFSET and DISTINCT ON also sort by the outputs. Where that would
change an order that comes from an array or an inner query, and with window functions, a numeric leaves the subquery
as text, which carries its scale. Binding the subquery once was rejected: the body of a DuckDB lambda cannot contain
another subquery.

**Cost and limits:** Such a LIMIT without ORDER BY reads all matching rows. Arithmetic on the text numerics is slower.
Copies of a subquery that picks among ties by `row_number()` can still differ, but no digits are cut.

**Test:** `test_repeated_subquery_picks_the_same_tied_row_in_any_input_order`

**Regression:** An independent tester found that sorting by the outputs evaluated them on every row, so a division failed on a row
that LIMIT drops. Ties are now broken by the columns that the outputs read.
