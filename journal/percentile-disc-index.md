# percentile_disc(0.55) returned the previous row

**Found by:** an independent tester of queries.

**Cause:** PostgreSQL takes `ceil(100 * 0.55)`, whose product is 55.00000000000001. For 53 fractions and all counts below 1,500, DuckDB's index was that of the exact decimal product.

**Fix:** DuckDB's quantile is used only if PostgreSQL's product provably rounds back to the integer, as for 0.9, 0.95 and 0.99. Other fractions index a sorted list, as those below 0.5 did.

**Cost:** Those fractions keep each group's values in memory.

**Test:** `test_discrete_percentile_has_the_index_of_postgres`
