# UNPIVOT of a checked call failed

**Found by:** the independent tester of queries, as a regression of [SEC-3](series-memory.md).

**Symptom:** In DuckDB's dialect, `UNPIVOT t ON replace(city, ' ', ' - '), note` failed with 42000.

**Cause:** The size check wraps the call in a lambda, and UNPIVOT counts each use of its parameter as a further column.

**Fix and cost:** Calls in UNPIVOT's entries are not checked.

**Test:** `test_checked_calls_have_the_rows_of_duckdb`
