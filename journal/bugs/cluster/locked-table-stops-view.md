# STOP-10 and LIMIT-8: a lookup that could not succeed stopped the whole view

**A locked table.** The independent tester of MongoDB kept a migration open on a looked-up PostgreSQL table. Each version needed a lookup, which
ended with the lock timeout, so the view's other sources stopped too. The status said that workers were loading, because the rollback after each
failed step replaced the cause.

The coordinator relays all lookups, so it now notes which table's lookup has failed, and holds that source for three times the attempt's duration,
at most 10 s. The other sources advance in between. The failure of the last attempt stays the reported cause.
Cost: the other sources still wait during each attempt, 5 s for a lock.

**A version that outlasts the history.** Known from the manual. A lookup reads as of its version's position. If the version takes longer than
the source keeps its history, every attempt fails. A plain repair does not help on the `lookup` path, since it looks all keys up again. So after three such attempts in
a row the mirror takes the widest path that its log allows, and a repair fetches the missing rows, which needs no history.
Cost: that table is read, also with `access = "lookup"`.

While the log itself is later than the history, the view still waits. A repair becomes exact only once the log has reached its reads, so it could not end sooner.

Tests: `test_other_source_advances_while_a_looked_up_table_is_locked`, `tests/system/rebuild/test_outrun_history.py`.
The wait for a late log is the case of `test_mirror_whose_lookups_lack_their_history_is_widened` that is expected to fail.
