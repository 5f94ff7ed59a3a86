# `LIMIT` reads the whole of a large series (open)

**Found by:** a developer, from a lead. In a query that also reads a view, `generate_series(1, 2000000000)` as the only source under `LIMIT 3` exceeded a
timeout of 8 s. A join of the series with the view answered.

**Cause:** The fix of ANS-19 makes the series' order an explicit sort key, and DuckDB reads every row for a top N.

**Left open:** No change was built. That sort is what guarantees PostgreSQL's rows, and the query can be canceled. A smaller bound avoids the delay.

**Test:** `test_limit_ends_a_large_series` is expected to fail.
