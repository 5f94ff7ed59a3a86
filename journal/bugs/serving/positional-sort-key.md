# ANS-16: ORDER BY #2 used the view's second column

**Found by:** the independent query tester.

**Symptom:** With LIMIT, other rows were returned.

**Cause:** The scan resolved `#2` against its source, and DuckDB resolves it against the outputs.

**Fix:** Such an order is not pushed into the scan.

**Cost and limits:** DuckDB reads all rows of such a query.

**Test:** `test_positional_sort_key_means_an_output`
