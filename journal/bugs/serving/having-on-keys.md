# STOP-35: a cast failed in a group that HAVING removes

**Found by:** the project's manual, which listed it as a limit.

**Symptom:** `sum(code::int) ... GROUP BY code HAVING code ~ '^\d+$'` failed on the other codes.

**Cause:** PostgreSQL moves a condition on group keys to WHERE. The translation applied it after the aggregates.

**Fix:** Each part of HAVING without an aggregate, a subquery or a volatile call is also emitted in WHERE, unless there
are grouping sets.

In DuckDB's dialect, query nodes aggregated every group first. Their scans now also apply the parts of HAVING that only [compare
grouped columns of the view with literals](having-pushdown-regressions.md), after those of WHERE (tests/serving/test_having_on_keys.py).

**Cost and limits:** That needs a SELECT of one view whose whole WHERE is in the scan. With a join, a computed key or another condition, the error remains (expected
failure in tests/serving/test_open_query_bugs.py). A related note in [duckdb-faults.md](../../decisions/planner/duckdb-faults.md), on aggregates that differ by a computed
-0.0, was tried too: the gateway gave either the exact answer or plain DuckDB's.

**Test:** `test_group_that_having_removes_by_its_key_causes_no_error`
