# A Valkey replica that restarted from an older RDB reverted rows

**Found by:** the independent tester of Valkey topologies.

**How it showed:** A `fresh` view fell from 1,000 rows to 101 while the replica caught up, although its primary had lost nothing.

**Cause:** Every refused `PSYNC` counted as a lost log, and started a scan.

**Fix:** A server with the stored replication ID and a lower offset is only late, because a loss of writes changes that ID. Capture waits for it, and needs no scan.

**Cost:** The views are `stale` until the replica has caught up.

**Limit:** If the primary has failed over too since capture's last position, the ID differs. That needs [another check](late-replica-after-a-failover.md).

**Test:** `test_replica_that_is_behind_the_stored_position_is_not_scanned`
