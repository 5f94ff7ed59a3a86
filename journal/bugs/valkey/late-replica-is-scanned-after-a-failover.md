# A late Valkey replica was scanned after a failover

> Superseded in part by [A restarted Valkey replica was scanned while it was late](restarted-replica-is-scanned-while-late.md).

Replaces [late-replica-after-a-failover.md](late-replica-after-a-failover.md)

## Problem

The URL leads to a replica that is behind the stored offset, under a new replication ID. Either the failover lost those writes, and a scan is right, or the
replica is only late, and a scan reverts rows until it has caught up. Only the new primary's `second_repl_offset` tells them apart. Without `INFO` on it, or after two
failovers, when `master_replid2` is not the stored ID, capture scanned. Tests with a paused replica showed both.

## Options

| Option | Result |
|---|---|
| Without the primary's `INFO`, always wait for the stored offset | The prototype. But after a primary's crash the offsets restart near 0, so the views would stop for as long as the old log was |
| The same, unless the replica has no `master_replid2` | Chosen. A full resynchronization clears that field, and delivers the new primary's whole state |
| After two failovers, wait for the primary's current offset | A replica that is always a little late never reaches it |
| Wait for the first offset that was read under the primary's ID | Chosen. It bounds what the primary has kept. The source object keeps it between attempts |

The first test of two failovers paused one replica and moved it twice. A paused replica does not cache its primary, so the second move was a full
resynchronization, and the test showed nothing. It now gets the intermediate ID through a paused parent.

## Cost and what remains

No query. If a failover has lost the stored offset and capture cannot query the primary, the views are `stale` until the new log is as long, with a hint that names `INFO`.

Without that permission, a replica also has no `master_replid2` if it restarts while late, or is loaded in full from a late parent replica. It is then scanned, and rows
revert until it has caught up. It cannot be told from the replica of a crashed primary, which must not stop the views.
