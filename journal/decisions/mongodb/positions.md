# MongoDB: positions, heartbeat and log identity

## Resuming by time

A time is complete only when the post-batch token is past it, so the position is the token's time minus one.
Sessions resume with `startAtOperationTime`, not with a stored token. Reasoning: a token can point inside a
transaction whose first events were held back and never stored.

## Heartbeat

An idle oplog advances every 10 s. The plan was `appendOplogNote`, with a slow fallback for roles that lack that
privilege. It was not built, because a linearizable read also writes a no-op and needs only `find`: in a
probe, its `operationTime` was one past that of the read before it. It also proves that the server is still
primary, which `fetch_head` needs in order to include every acknowledged commit. The tests run it under the
plain `read` role.

Its cost was a surprise: back-to-back calls took 100.6 ms each, while a majority insert took 2.1 ms. The no-op
waits for the periodic journal flush. With `journalCommitInterval=2` the fuzz test ran 3.4 times faster.

## Timeouts

Reasoning: a `getMore` is silent while it scans entries that the filter drops, so a 10 s socket timeout could
fail every retry at the same point. The socket timeout is 15 minutes, and the driver's monitor detects silence
instead. The test that blackholes the connection takes 11.6 s in all.

## Another replica set, or a restored backup

A server accepts any resume time that its oplog does not rule out, and the replica set's id needs a cluster
privilege. The resume token therefore stores collection UUIDs and the time of the last event.

The first version let any DDL event explain a changed UUID. Review showed that a new replica set logs its own
`create`, which would have passed. Now only the removal of the stored UUID explains it.

The second version still missed a backup with the same UUIDs that lacked only writes which the backfill had
read. Options, by reasoning:

| Option | Problem |
|---|---|
| Look for the heartbeat's no-op | It takes `find` on the `local` database. A change stream never shows no-ops. |
| Compare election terms | A restored server's term rises just as it does in an election. |
| Search the oplog backwards for an earlier event | A scan of the whole oplog on a quiet collection, which may still find nothing. |
| Store the members' process ids (chosen) | A restart with no captured event is a false alarm, which costs a repair. |

An election between running members needs no event. An unknown process must show the last event, and the log is
read again from there, which also finds a clone that took writes of its own. A backfill discards the stored
event, because it reads later writes that had no event.

## Direct connections to shards: refused

Sharded clusters were refused at first. [sharded-clusters.md](sharded-clusters.md) has how they are read now.

Listing the shards themselves in `urls` looks simpler. By reasoning it is worse: scans return orphans,
and migrations have no events. A shard's `hello` reply differed from a plain replica set's in one field,
`isImplicitDefaultMajorityWC`, and the server's source sets it only for shards. Unlike `shardingState`, `hello`
needs no privilege, so the refusal uses that field.
