# A restarted Valkey replica was scanned while it was late

> Superseded in part by [A slow Valkey replica reverted rows after 25 s](slow-replica-reverts-rows.md).

## Problem

The URL's replica is behind the stored offset, has a new replication ID and no `master_replid2`, and its primary does not answer `INFO`. If the primary has crashed, a scan is right.
If the replica has only restarted, or been loaded from a late parent, a scan reverts rows. [Capture scanned at once](late-replica-is-scanned-after-a-failover.md).

## Options

| Option | Result |
|---|---|
| Always wait for the stored offset | After a primary's crash, the views would stop until the new log is as long as the old one |
| Ask the parent with `HELLO`, `ROLE` or `PSYNC` | A parent in another network, or without the user, answers none of them |
| Scan once `slave_read_repl_offset` shows no unapplied input | A child of a stalled parent has none |
| Scan after a fixed timeout | A stall can be longer |
| Scan once the offset has been advancing for 25 s without reaching the stored one | Chosen |

One `INFO` cannot tell the two apart, but their progress differs. A parent sends its backlog at once, so a late replica is either stalled or catching up at full speed. A live primary
advances its replica at least by a `PING` every 10 s. A stalled replica is now awaited without a limit.

## Cost and what remains

After a primary's crash, without `INFO` on it, the views are `stale` for 25 s more under load, and for up to 40 s more when idle. With `INFO` nothing changes.

A replica that needs over 25 s of steady progress is still scanned. With the default backlog of 10 MB that takes a link below 400 kB/s. Its replies then equal those of
a current replica whose crashed primary is written at that rate, so no rule can wait for one and not for the other. The view equals the URL's server, in a new generation, and is `lagging`.
Expected failure: `test_slow_replica_is_not_scanned_after_its_restart_without_permission_for_info`. Its first form passed by accident: the writes were one script, which a replica applies at once.

## In a cluster, the 25 s never ended

The progress belonged to the source object. A capture with etcd hands over after 10 s of transient errors, and then creates a new one. So after a primary's crash the view kept its
old rows until the new log was as long as the old one: still after 90 s and 8 handovers on a real cluster with stock settings. The test had kept one source, and shortened the 25 s to 1 s.

The offsets now belong to the process, by URL and replication ID, and that cluster served the new rows after 39 s. A longer handover timeout would delay every takeover from a cut-off capture.
Test: the `has_handovers` case of `test_replica_of_an_emptied_primary_is_scanned_without_permission_for_info`.
