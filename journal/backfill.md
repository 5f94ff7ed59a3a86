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
