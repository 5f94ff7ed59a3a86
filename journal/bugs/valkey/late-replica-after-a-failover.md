# A late Valkey replica reverted rows after a failover that had lost nothing

> Superseded by [A late Valkey replica was scanned after a failover](late-replica-is-scanned-after-a-failover.md).

**Found by:** the developer, from a lead of the testers of the fixes.

**How it showed:** The URL's replica restarted from an old RDB file while a current replica was promoted. A `fresh` view fell from 1,000 rows to 100 until the URL's replica had caught up.
`CLIENT PAUSE WRITE` kept it late.

**Cause:** Capture [waited for a late replica](replica-behind-the-position.md) only under the stored replication ID. A replica takes the new ID when it connects, before it has applied the backlog.

**Fix:** The new primary's `master_replid2` and `second_repl_offset` show how much of the stored log it has. Capture waits until the replica has reached that offset or the stored one, whichever is lower.
The primary has passed that offset, so the wait ends also after a failover that has lost writes.

| Other option | Why not |
|---|---|
| Use the replica's own `second_repl_offset` | It is where the replica reconnected, not where the logs fork |
| Wait for the stored offset | After lost writes, an idle primary advances by 14 bytes in 10 s |

**Cost:** The views are `stale` until the replica has caught up. There is no further query.

**Limit:** If capture cannot query the new primary, or after two failovers in one outage, no reply names the stored log's end. The replica is then scanned as it is, in a new generation.

**Tests:** `test_replica_that_is_behind_the_stored_position_after_a_failover_is_not_scanned`, whose case without `INFO` is an expected failure, and `test_replica_is_not_awaited_for_writes_that_a_failover_has_lost`.
