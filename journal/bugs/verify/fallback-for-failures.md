# The fallback of `verify` rejected right views, or did not finish

Found by the developer of the engine, from a lead about scalar subqueries. If DuckDB fails on a row that the view excludes,
`verify` rewrites the SQL so that failures are NULL. That rewrite had four faults.

| SQL | Result | Cause and fix |
|---|---|---|
| `TRY(coalesce(s::INT, 0))` | A false difference | The inner cast became `TRY_CAST`, which gave 0. The operand of a `TRY` now stays |
| `max(x) AS a ... HAVING a > 1` | Not finished | `TRY(a > 1)` holds an aggregate. Aliases of aggregates, windows and `unnest` now get no `TRY` |
| An unneeded scalar subquery with several rows | Not finished | The fallback now turns off `scalar_subquery_error_on_multiple_rows` |
| `t.text = t.number`, or `<>` | Not finished | Every comparison of two columns counted as a join key. Now only an equality that may span two tables does |

Three more cases ended with exit code 1:

| SQL | Cause and fix |
|---|---|
| `a.text = b.number` | In a `TRY` it would be no hash join, and take quadratic time. The planner's form of the SQL now has the cast, and a later fallback runs that form |
| `time_bucket` with the width 0 on an excluded row | `TRY` does not catch that. The fallback makes such a width NULL, as it does an unknown time zone |
| Any other failure that `TRY` does not catch, in a column that only the tie breaker reads | A regression from the fix of ANS-25. The last fallback omits the tie breaker, as the last release did. If ties then matter, `verify` exits with 1 |

Tests: `tests/verification/test_join_check.py`.
