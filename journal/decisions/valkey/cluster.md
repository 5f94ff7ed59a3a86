# Valkey under Sentinel and in cluster mode

## Sentinel

A failover left the views stale until someone edited the URL. The resume token already had all that a promoted replica
needs, so only the address was missing. Capture asks every Sentinel, and takes the highest configuration epoch, because
one that was cut off still names the old primary. It asks again with each probe of the head, in a thread of its own: a
replaced primary that nobody has told goes on answering, and would look fresh and idle.

## Cluster mode

| Option | Why not |
|---|---|
| One source shard for each primary | The shard count is part of every plan, so a new primary would reload the views. A moving key would be in no shard or in two |
| Hold back each delete until all streams are current | It splits a transaction that deletes one key and writes another |
| Let the slot's owner decide | Ownership is known only as of now, not as of an offset, and both nodes own a slot during `MIGRATE` |
| **One log, cut only where no key is in transit** | Chosen. `sources/valkey/cluster.py` has the argument |

What the streams carry, as observed on Valkey 9.1:

| Migration | Source | Target |
|---|---|---|
| `MIGRATE` | `DEL`, like a user's | `RESTORE-ASKING` |
| `CLUSTER MIGRATESLOTS` | `UNLINK` of each key, after the end | `CLUSTER SYNCSLOTS ESTABLISH`, the keys as plain writes, then `FINISH` |

So a delete cannot be told from a migration by its own stream, and the other streams must be received up to their
heads. They need not be applied: looking ahead in the buffer is enough, and a cut without deletes costs nothing.

A node refuses a transaction over several slots, which is how keys were read again. A script that declares no keys may
read them all, and `ASKING` before `MULTI` lets it read an importing slot. A key that has left gives an error, which
counts as absent.

The first test moved 60 slots under writes. With the checks of the cut disabled, only one of its three variants failed,
because the window is a millisecond. A second test delays one node's stream by a second.

## Left open

The end of an atomic migration scans the whole target, since a scan during the import cannot see its keys. A late
stream delays every position that follows a delete.
