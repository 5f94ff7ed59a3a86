# `generate_series(min(id), max(id))` failed above 100,000 values

**Found by:** the gateway's developer, from a lead.

**Cause:** DuckDB builds the lists of 2,048 input rows at once, so bounds that are not constant had a low limit, even with one input row.

**Fix:** The select list of an aggregate without keys, or of a query without `FROM`, has the limit of constant bounds, 10,000,000.

**Limits:** DuckDB evaluates a correlated query for many outer rows at once, and a later output may correlate it. So the higher limit applies
only if no other table has been emitted before the query. DuckDB refuses nested set-returning calls itself.

**Test:** `test_long_series_of_one_input_row_has_the_rows_of_postgres`, `test_long_series_beside_an_aggregate_is_refused`
