# `percentile_disc(0.55)` returned the previous row

**Found by:** the independent tester of queries.

**Symptom:** Over 1 to 100 it gave 55, and PostgreSQL 56.

**Cause:** `100 * 0.55` is 55.00000000000001. The template assumed the formula of an earlier DuckDB. A bisection of the fraction showed that
DuckDB 2.0 discards an excess of up to 8 units in the last place. For 53 fractions and all counts below 1,500, its index was that of the exact decimal product.

**Fix:** DuckDB's quantile is used only if `has_exact_rank` proves that no count gives such an excess, as for 0.9, 0.95 and 0.99. The kernel has
the earlier formula, so in DuckDB's dialect it leaves the other `DOUBLE` fractions to DuckDB.

**Cost and limits:** The other fractions sort a list of each group's values.

**Test:** `test_discrete_percentile_has_the_index_of_postgres`, `test_percentile_selects_the_row_that_postgres_does`
