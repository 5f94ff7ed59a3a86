# MongoDB: sharded clusters

## Problem

Through `mongos`, the events of a cross-shard transaction have several cluster times, all later than the time at
which it becomes visible. An update of a shard key is such a transaction, so a plain cut of the stream can show
a document twice or not at all. `_id` is unique only within a shard, and an idle shard delays the merged stream.

## Positions

| Option | Outcome |
|---|---|
| A cut of the stream, documented as splitting transactions | Not built. It breaks the invariant that a URL's transaction is wholly in or out, and as-of reads for `JSON` columns would be ahead of the position (reasoning). |
| Order by `commitTimestamp`, and trust the resume token | Tried as a mutation. Both the random test and the test that delays one shard's commit failed. |
| The same, trailing the token by two heartbeats | Tried as a mutation. The random test passed, and the delayed commit was split. A delay is no proof. |
| The same, with a barrier over the transactions in two-phase commit | Chosen. `sharding.py` has the argument. |

The barrier lists coordinators, not only prepared participants. Reasoning: a participant logs its prepare before
it reports it, and `$currentOp` reads active and idle sessions in two passes, so a participant can be missed. A
coordinator exists from before the first prepare until after the last commit. The connector also raises a gap
if an event arrives for a time that it took as complete. That check is what failed the first mutation.

Costs: MongoDB 8.2.1 or later, two cluster privileges, and no position inside a backlog, because the barrier
cannot be evaluated for the past. On older servers, grouping events by session and transaction number could
replace `commitTimestamp`, but positions would no longer equal snapshots. It was not built, and only 8.3 was
available to test.

## Heartbeat

Three shards, one without chunks. Time from a heartbeat until the token passes it, four runs each, with
`appendOplogNote` repeated every 50 ms:

| Also sent to the config server | Seconds |
|---|---|
| Nothing | 0.97 to 1.83 |
| A linearizable read | 0.14 to 0.20, of which 35 ms in each read |
| A read with `afterClusterTime` (chosen) | 0.10 to 0.36, of which 6 ms in each read |

Wrong guess: that the shards' no-ops suffice. `mongos` also merges the config server's oplog. Listing the
transactions took 6 ms. With 0.2 s batches, an insert reached a checkpoint in 0.68 s (median of 30, maximum
0.70 s).

## Keys

| Option | Outcome |
|---|---|
| `_id` alone, stopping at a duplicate | Not built. Finding a duplicate takes a query for every insert, and the insert of a moved document can precede its delete (reasoning). |
| Two hidden columns for each shard key field | Not built. Resharding would change the table's schema, which repair cannot do (reasoning). |
| One hidden text column with all fields (chosen) | Resharding changes only values. The checksums cover the column. |

An event's `documentKey` is the key before the write, also for a replacement. The server computes the new key,
and the change becomes a `MOVE`. During backfill the document is also read as of the next position, because the
old key's row may be in no chunk.

Orphans and migrations needed no code: majority reads through `mongos` filter orphans, and the stream omits
migrations' writes. The random test checks 60 or more positions against snapshot reads, under transfers, shard
key updates, duplicate keys and migrations.
