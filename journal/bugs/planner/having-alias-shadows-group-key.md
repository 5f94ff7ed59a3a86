# `HAVING` read a column where DuckDB reads the alias

Found by the independent tester of the core: with `SELECT weight * 1000 AS weight ... GROUP BY 1 HAVING weight * 1000 > 5000`
the view had one row and DuckDB three, so `verify` rejected it.

Cause: parts of `HAVING` were matched with the group keys over the ungrouped rows, where a column precedes an alias.

Fix: a part that names such an alias is not matched, so the name is the column only if that is itself a key. The old
answer was standard SQL's, but a view is promised DuckDB's. A stored plan does not show the case, so all stored views
with an aggregate are rebuilt from their mirrors.

Test: `tests/planner/test_name_resolution.py`.
