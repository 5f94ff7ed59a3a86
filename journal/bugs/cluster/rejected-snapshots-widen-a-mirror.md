# Harmless DDL beside a late log made a lookup mirror full

**Found by:** an independent tester of this release's fixes.

**Symptom:** With the log 8 s late, `CREATE UNIQUE INDEX` or `VACUUM FULL` caused a repair that read the whole table, "because a version took longer than the source keeps the history".

**Cause:** Every snapshot within the log's delay preceded the DDL, and a failed lookup rejected only one. Each rejection looked to the coordinator like a history
that had passed a slow version, and three in a row widen the mirror.

**Fix:** A rejection covers all snapshots taken so far. The history then starts beyond the log, for which the view waits. A retry on a snapshot that is already
rejected extends nothing, since the log would otherwise never reach the start.

That did not cover a migration of six consecutive constraints with a current log. So capture's reply now says that DDL failed the lookup, and such an attempt never counts as outrun.

**Regression:** With both changes nothing bounded the wait. A tester ran `VACUUM FULL` every 10 s beside a log that was 12 s late, and no order reached the view in 110 s.
The mirror is now widened once DDL has failed the lookups on new snapshots for 30 s, with no success in between. The lag then peaks at 89 s, the repair included,
which is still above the promised 72 s. A shorter wait would repair after ordinary migrations again.

The next tester got that repair from only two statements, with a log 33 s late or with no lookup between them. So it also takes three rejections of different
starts of the history. Three statements that each fail a lookup, with no success in between, still count however far apart they are.

**Cost:** Lookups can wait for the log's whole delay, even if an earlier snapshot followed the DDL.

**Tests:** `test_one_rejection_covers_all_snapshots_that_may_precede_the_ddl`, `test_history_that_ddl_has_advanced_is_not_outrun`,
`test_mirror_is_widened_if_ddl_keeps_invalidating_new_snapshots`

**Expected failure:** `test_lookup_succeeds_while_the_log_is_behind_a_rewrite`. `VACUUM FULL` keeps a snapshot's rows, but a rewrite by `ALTER TABLE` does not, and a lookup sees only a new file.
