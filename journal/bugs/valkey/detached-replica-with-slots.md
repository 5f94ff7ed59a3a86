# ROW-24 again: a detached replica with slots inherited a stored copy

The independent tester of the connectors gave a detached replica a slot and replaced its former primary, both during an outage of capture. The
replica had the former replication ID and an unlogged flush, so deleted keys stayed. The first fix only looked at whether it had slots.

An heir of a replication ID is now scanned if it lacks one of 200 sampled keys of each table. Keys that have been migrated back would pass that
test, so a `RESTORE-ASKING` that succeeds without `REPLACE` on a key of the copy starts a scan too. The shard id was rejected: it needs another
permission, and Redis 7.0 has none. A later tester found that expiring keys made
every failover scan, so a key whose delete is in the continued stream no longer counts (`test_failover_after_deletes_needs_no_scan`). Cost: a scan after a
failover if a sampled key was renamed, or lost its last field, meanwhile.
Test: `test_detached_replica_with_slots_does_not_keep_the_stored_copy`.
