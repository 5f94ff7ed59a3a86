# `string_agg(DISTINCT ...)` failed for an argument that can fail

**Found by:** the independent tester of queries.

**Symptom:** `string_agg(DISTINCT initcap(city), ', ')` and `array_agg(DISTINCT code::int)` failed with DuckDB's binder error.

**Cause:** The templates repeated the argument in ORDER BY. DuckDB requires the two to be equal, and does not find these copies equal.

**Fix:** The distinct values are collected without an order, and that list is sorted.

**Test:** `test_distinct_aggregate_sorts_an_argument_that_can_fail`
