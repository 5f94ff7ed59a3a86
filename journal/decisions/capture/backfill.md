# Backfill and the segment log

## Problem

The first load must be chunked, parallel, resumable and exact under writes, for stores with very different
snapshots, and later views must be able to load while older ones run. The options were compared by
reasoning; only the chosen one was built.

| Option | Outcome |
|---|---|
| One snapshot at a known position | Only PostgreSQL and Delta Lake have one that lasts long enough. PostgreSQL's dies with its connection, so a crash would restart the load. |
| Chunks interleaved in the log between watermarks | Needs a merge in every connector, because a partial update in the window must be combined with the fetched row. It also sends a new view's chunks through the log that older views read. |
| **Load all chunks, then replay the log from before the first** | Chosen. If every change is a blind write, the replay converges, and no connector needs watermarks. |

The chosen method moved the difficulty into one rule: connectors emit only blind writes. Two cases break it.

- Valkey's `HINCRBY` and `RENAME` need the old value. Reading the key again and holding the position until
  the log passes that read never converges under steady traffic. So that connector keeps its own copy of
  the keys, and the interface has durable connector state for it.
- A PostgreSQL primary key update with an unchanged TOAST value reads the old key's row. Having the
  connector always fetch the value would have spared the engine a round of exchange, but has the same
  livelock. So the engine completes such moves, and the connector fetches only during a backfill.

A chunk is registered only once the log is durable past it. Without that rule a source that loses its last
writes in a crash could leave a stored chunk with values that no log will ever correct.

## Who partitions a segment

Capture is one process per shard, and so the first bottleneck. It therefore does not hash or split. One
worker reads each segment, collapses it to net changes and distributes them. That adds a round of exchange,
but each segment is read and decompressed once instead of once per worker.

## Load order

Loading orders first would write every view row again for shipments, tiers and rates. Tables load in the
plan's order, with the driving table last, so the joins produce nothing until then and each row is written
once. Capture reads all tables at the same time regardless.

## Lag without the source's clock

Commit timestamps would make reported lag depend on clock skew, and an idle log has none. Capture instead
asks for the log's head twice a second, and calls a position complete as of the time of the newest probe
that it has passed. This overstates lag by up to half a second.

## Time to the first served version

The target is 1M rows/s, so 14 s for 10M orders, 3M shipments and 1M tiers. It was missed. Times run from the
start of `crossfeed run` to the first answered query, with 4 workers and compiled kernels. The idle sources share
the pipeline's cores. The old and new code gave the same row count and checksum in every run.

Sampling each process's CPU time gave this critical path, in a run of 25.6 s on busy cores:

| Seconds | Waiting for |
|---|---|
| 0 to 2.9 | The supervisor's imports and planning |
| to 5.5 | The nodes' imports and kernels |
| to 17.0 | Valkey's scan, checkpoint and chunks. Orders were stored at 9 s, and shipments joined at 12 s |
| to 23.4 | The workers, which join 1.8M orders/s (2.5M to 3M on idle cores) |
| to 25.6 | The gateway's last inserts |

Two changes followed. The [Valkey scan](../valkey/scan.md) became 3.5 s shorter per million keys. And nodes now load
their code while the supervisor plans, which placed the ranges at 3.6 and 4.1 s instead of 4.4 s. Only as many
nodes start early as there are spare cores, so that they do not delay a configuration error.

Old (0dfed29) and new (330ecb9, which also has smaller backfill steps) ran alternately on 10 cores that other work
used too, at a load average of 80 to 90 on 32 cores:

| View | Target, s | Old, s | New, s |
|---|---|---|---|
| Freight, 14M rows | 14 | 31.7, 25.9, 23.5 | 24.8, 22.1, 21.5 |
| PostgreSQL alone, 10M rows | 10 | 11.6, 9.2, 10.7 | 12.2, 7.3, 10.6 |
| MongoDB alone, 3M documents | 10 | 18.0, 11.6, 16.9 | 14.8, 9.2, 13.5 |

With less load, and not alternately, the freight view took 18.9 and 19.3 s before, and 15.6 and 16.0 s after, which
is 0.9M rows/s. Intermediate versions took 17.7 to 19.7 s, and once 23.7 s.

What remains is about 3 s of start-up, 6 s or more of Valkey, and 5 s of joining and inserting orders:

- Valkey's one thread bounds the scan. Loading orders first would hide it, but write every view row twice.
- The steps' barriers were a wrong guess: the workers are 80% to 100% busy while they join, with a flat profile.
- The gateway waited 1.1 s for DuckDB checkpoints of the hidden table. Postponing them was not tried.
- PyArrow imports pandas if it is installed, as it is with the test dependencies. That is 0.3 to 0.5 s per process.
