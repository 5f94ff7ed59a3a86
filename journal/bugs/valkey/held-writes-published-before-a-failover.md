# Held Valkey writes were published just before a failover

Reading [the wait for replicas](failover-removes-served-rows.md) showed three ways to publish a write that a live, promotable replica lacks. Each has a test in `test_replica_gate.py` that failed first.

| Fault | Fix |
|---|---|
| `replica_timeout_seconds` and Sentinel's `down-after-milliseconds` are both 30 s by default. If only capture still reaches the primary, the replicas are bypassed just before one is promoted | No live replica is bypassed while a quorum of Sentinels has had no reply from the primary for 3 s |
| Sentinel stops listing a replica once it has promoted it. If that listing came before the check of the primary, nothing was awaited, and all held writes were published | The listing also asks for the primary, and ends the session if a higher epoch names another |
| A disconnected replica counted as having nothing. So it was charged with the age of a checkpoint that a dead replica had held, and was bypassed after 2 s instead of 6 s | Its last offset is kept, so it delays only the checkpoints that it lacks |

A longer default timeout would not fix the first, since `down-after-milliseconds` can be anything. One suspicious Sentinel is too few: on the replica's side of a partition, it would
stop the views although no failover can follow. Another address without a higher epoch proves nothing, because a stale Sentinel gives that answer.

Slots that move back and forth while a replica is stalled, so that one checkpoint spans several migrations, gave whole checkpoints without a fix.

## The added lag

A replica acknowledges once a second, but its own `INFO` shows its offset at once. Capture now asks each listed, connected replica that is behind a checkpoint, in a thread, and waits 5 ms for the reply.
After a failure it relies on the acknowledgements for 20 s. It asks only addresses that Sentinel or the cluster lists, because behind NAT the one that the primary sees can be another server's.

A primary, a replica and a Sentinel on loopback, on shared cores. 1,000 `HSET` of new keys at a fixed 200/s, batches of 0.1 s, every value checked, three alternating runs:

| Offsets from | Median lag | p99 | `INFO` per second, on both servers |
|---|---|---|---|
| Acknowledgements | 0.72, 0.71, 0.71 s | 1.31, 1.30, 1.31 s | 8.8 |
| The replica | 0.06, 0.05, 0.06 s | 0.11, 0.11, 0.11 s | 9.3 |
