# Each unnested element stored its whole list

Found by the independent tester of views: one array of 20,000 elements exhausted a worker's memory under
`LEFT JOIN unnest(...) WITH ORDINALITY`, and under a `row_number()` over unnested rows.

Cause: two expressions of the planner's own read the list after the `unnest`, which made it a column of every element. One tests for
an empty list. The other is the tie breaker, so that case was a regression from the fix in [ties-in-verify.md](../verify/ties-in-verify.md).

Fix: both are computed before the `unnest`. The tie breaker reads an MD5 of each column of variable length.

Rejected: leaving the list out of the tie breaker. A view that outputs it would again have ties that `verify` breaks differently.

Cost: 32 bytes for each element and such column, in rankings that can tie. Stored plans with such a left join are unchanged.

Tests: `test_element_does_not_store_its_list` in `tests/engine/joins/test_join_memory.py`, and the cases in `tests/engine/operators/test_ties.py`.
