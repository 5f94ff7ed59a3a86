# A Valkey failover removed served rows

> Superseded in part by [Held Valkey writes were published just before a failover](held-writes-published-before-a-failover.md).

Replaces [failover-loses-writes.md](failover-loses-writes.md)

## Problem

Capture is one more asynchronous replica, and can be ahead of the real ones. With a replica's link cut, a write was published.
After that replica's promotion, the resynchronization removed the row again. The view equaled its source throughout, but readers had
seen a row that no longer exists. The write itself cannot be saved. It can be left unpublished.

## Options

| Option | Result |
|---|---|
| Apply the stream only up to the acknowledged offset | Not built. A scan or a reread holds at the server's current offset, and so does a cluster's cut after a delete. Both would need a second, later copy |
| Hold finished checkpoints in a queue | Chosen. One rule covers scans, single servers and clusters. A session that ends drops the queue, and the next resumes at an offset that the promoted replica has, so it needs no scan either |
| Force acknowledgements with `WAIT` | Not built. It needs another permission, and puts `REPLCONF GETACK` into every replica's stream. Crossfeed writes nothing to the server |
| Read each replica's offset from its own `INFO` | Not built. It would remove most of the lag below, for a connection and a timeout per replica. This is the next step if that lag matters |

## Which replicas

The primary's `INFO replication` gives the offsets, but omits the replica that matters most: the disconnected one. So `SENTINEL REPLICAS` or
`CLUSTER NODES` is read every 5 s, in another thread. A cluster can announce other addresses than the primary sees, so listed replicas count as
missing only if they outnumber the connected ones, or were connected under the listed address. The count alone let a replica outside the cluster hide a missing member. Without Sentinel or a cluster the wait is off, since nothing is known to promote a replica.

## What went wrong on the way

- Sentinel lists a dead former primary as a replica, and marks it `s_down` only after another `down-after-milliseconds`. That would have added 30 s to
  every failover. It has `master-host ?` until it is a replica, and is now bypassed at once.
- "Caught up" cannot mean the primary's current offset, which a replica under load never acknowledges. It means the offset of 2 s ago.
- A timer in the session would restart with each reconnection. The delays are kept in the source object. A restart of the process still resets them.
- The existing test of an isolated Sentinel failed. Sentinels are asked in `fetch_head`, which capture calls only after a first checkpoint. So a session on a
  replaced primary would have waited 30 s for the promoted replica, and then published without it. `read_log` now probes by itself while it waits.
- One checkpoint per batch would queue 300 in 30 s, each a write to the store. The interval is now a quarter of the oldest one's age, and at least 0.2 s.
  That gives about 25. Above 128 MiB of held rows, changes collapse in the table copies.

## Cost

A primary, two replicas and a Sentinel on loopback, four shared cores. 2,000 `HSET` of new keys at a fixed 200/s, batches of 0.1 s, every value checked. The lag runs
from the scheduled write to the connector's checkpoint. Three alternating runs each:

| `replica_timeout_seconds` | Median | p99 | Maximum | `INFO` per second, without head probes |
|---|---|---|---|---|
| 0 | 0.05, 0.05, 0.05 s | 0.10, 0.10, 0.12 s | 0.21 s | 0.2 |
| 30 | 0.77, 0.76, 0.77 s | 1.31, 1.31, 1.31 s | 1.33 s | 9.5 |

Of the added 0.72 s, 0.5 s is the mean wait for a replica's acknowledgement. The rest is the interval between checkpoints and the poll.
A replica that dies delays the views once, until it is marked as down or for 30 s.

## What remains

A failover to a bypassed replica still reverts rows. The status warns beforehand, and shows the number of changed rows afterwards. That number also has the
new primary's writes since its promotion, which a scan cannot tell from reverted ones.
