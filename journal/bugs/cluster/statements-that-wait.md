# HANG-5: A replaced statement waited for good, and a canceled DROP took effect later

**Found by:** the independent testers of histories, projects and team features.

| Trigger | Cause | Fix |
|---|---|---|
| Another session restores the previous SQL during `CREATE OR REPLACE`. The statement ran into its timeout | It waited for a build at or above its own, which was removed | It follows the view's newest build, whether that is older or newer |
| The later statement's build is blocked, or the view is dropped and defined again (found by reading) | It asked only for the error of its own build | The same, and `Catalog.last_dropped_builds` |
| A `DROP` is canceled behind a `CREATE` on a silent source, and takes effect seconds later | The coordinator never learned of the cancellation | The gateway withdraws the statement, and waits for its outcome |

A statement can be withdrawn until its plan is about to be written, so also during its own planning. The others of its batch are then planned again. If the withdrawal comes too late, a `DROP`
succeeds. Only if no outcome arrives within 10 s does the error say that it is unknown.

**Rejected:** Failing the first statement after a restore of the previous SQL. It was applied and then replaced, and after a third definition it already succeeded.

**Cost:** A canceled statement can take 10 s to end while the coordinator is silent.

**Tests:** `tests/system/team/test_waiting_statements.py` and `tests/cluster/configuration/test_statement_queue.py`.
