# DATA-22: a restore was missed while a migration's donor was suspended

**Found by:** the developer of [the wait for a commit](restore-before-a-migration-commits.md), who left this case open.

The failpoint `moveChunkHangAtStep5` suspends the donor after the recipient's reply, and before it blocks reads. The recipient is restored, and a new session passed every check. The commit then loses the chunk without an event.

**Fix.** After a change of a primary, `$currentOp` shows each `_shardsvrMoveRange` of a captured collection to that shard. If the shard has a `migrateThread`, the migration began with its present primary, and is safe.
Otherwise the session waits for up to 15 s, and then reports a gap. A migration that ends meanwhile is in `config.chunks`, or has been aborted.
Treating every running migration as a gap would have repaired after most elections beside a busy balancer.

**Cost.** One more query after a change of a primary. A `moveChunk` that waits long for the deletion of its range can then cause a repair.

A restore of every member without a restart of the routers was listed as undetected too. The check of each shard's oplog already finds it, so only the manual changed.

**Tests:** `test_restore_is_a_gap_while_the_donor_of_a_migration_is_suspended`, `test_restore_of_every_member_is_a_gap_although_the_router_keeps_running`
