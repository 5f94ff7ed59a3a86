# A `RANGE` bound overflowed its key's integer type

**Found by:** an earlier test of queries. It was a known issue.

**Symptom:** `RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING` failed for the `integer` key 2147483647.

**Cause:** DuckDB computes the bound in the common type of the key and the offsets.

**Fix:** The offsets are cast to `BIGINT`, or to `HUGEINT` beside a `bigint`.

**Cost and limits:** In DuckDB alone, on 2 million rows and a busy machine (two runs each), a window over an `integer` key took 6.8 s instead of 5.4
to 5.8 s, and over a `bigint` key 6.1 to 6.5 s instead of 5.7 to 6.6 s.

**Test:** `test_range_bound_may_exceed_the_type_of_its_key`
