# An error after a ranking named no table or key

Found by the independent tester of views: a cast that failed on the result of `DISTINCT ON` or `LIMIT` reported only its cause.

Cause: only a stage that read a mirror itself knew its source row, and a ranking dropped a primary key that the view did not use.

Fix: rankings and further copies inherit the origin (`engine/layout.py`). A ranking of one table keeps the primary key if an expression
that can fail reads its rows (`planner/emit.py`).

Cost: such a ranking stores the key. A stored plan names the row only if it already has the key.

Open: a failure after a stored join, a group, a union or an `unnest` names only the column and the cause.

Test: `tests/engine/test_error_origins.py`, where the ranking of a join is expected to fail.
