# DATA-22: another attempt to keep capture out of `min-replicas-to-write`

The [remaining windows](capture-counts-for-min-replicas-to-write.md) are on Redis and early Valkey, in a session's first seconds, and in `verify`. They are still open.

Two streams that never acknowledge were tried on Redis 8.8, with no replica, `min-replicas-to-write 1`, `min-replicas-max-lag 2` and `repl-timeout 5`:

| Stream | Writes were accepted | Afterwards |
|---|---|---|
| `PSYNC` | From 0.2 to 2.9 s | Dropped at 6.1 s. Each reconnection would count again |
| `SYNC` | From 0.1 to 3.7 s | Still connected at 9 s, and not counted |

`SYNC` would remove the window of a paused capture. But it counts for the whole `min-replicas-max-lag` after each connection, even while capture knows that the replicas are gone, and its reply has no replication ID or offset.
So no session could resume, and each would cost a scan.

Only a stream from a replica closes every window, which a replica's URL already gives. So the configuration is not refused. Choosing that replica automatically, and following it through failovers, was not built.

**Expected failure:** `test_paused_capture_does_not_stand_in_for_a_lost_replica_before_its_exemption`
