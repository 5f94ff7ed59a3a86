# The fallback of `verify` rejected right views, or did not finish

Found by the developer of the engine, from a lead about scalar subqueries. If DuckDB fails on a row that the view excludes,
`verify` rewrites the SQL so that failures are NULL. That rewrite had four faults.

| SQL | Result | Cause and fix |
|---|---|---|
| `TRY(coalesce(s::INT, 0))` | A false difference | The inner cast became `TRY_CAST`, which gave 0. The operand of a `TRY` now stays |
| `max(x) AS a ... HAVING a > 1` | Not finished | `TRY(a > 1)` holds an aggregate. Aliases of aggregates, windows and `unnest` now get no `TRY` |
| An unneeded scalar subquery with several rows | Not finished | The fallback now turns off `scalar_subquery_error_on_multiple_rows` |
| `t.text = t.number`, or `<>` | Not finished | Every comparison of two columns counted as a join key. Now only an equality that may span two tables does |

Open: such an equality with an implicit cast that fails on an excluded row still ends `verify` with exit code 1. In a `TRY`
it would be no hash join, and take quadratic time. An explicit cast avoids it.

Tests: `tests/cluster/test_join_check.py`, where the open case is expected to fail.
