# A slow Valkey replica reverted rows after 25 s

Replaces the choice in [restarted-replica-is-scanned-while-late.md](restarted-replica-is-scanned-while-late.md)

## Problem

The URL's replica is behind the stored offset under a new replication ID, and its primary does not answer `INFO`. Capture scanned it after 25 s of steady progress, which is
right after the primary's crash. A replica that was catching up over a slow link was scanned too, and the view lost rows that the source had never lost.

## Options

| Option | Result |
|---|---|
| Scan if the replica has the `run_id` and the parent that it had at the stored offset, since only a full resynchronization then lowers its offset | Survives a crash. But the parent can be a replica that has restarted while late, and no field of `INFO` shows the parent's role |
| Take a `SELECT` at the start of the replica's backlog as proof that its parent is a primary | A late parent can stop just before one, and the backlog wraps |
| Scan if the gap exceeds what a primary buffers for a replica | That bound is a setting of the server that cannot be asked |
| Measure the primary's time by its `PING`s | Their period is such a setting too |
| Wait, and let the operator decide | Chosen |

The first four were rejected by reasoning, without a prototype.

## Cost

One fault now stops views that it did not stop before: a primary that loses writes, as in a crash, while the URL leads to its replica and capture cannot query it. Such views
were already `lagging` at all times. They are now `stale` until the log is as long again, `INFO` is granted, or `replica_catch_up_seconds` is set. The status names both remedies, and
`check` warns beforehand. The key restores the earlier rule. It also ends the wait after a failover that has lost writes, for which only the grant existed.

Tests: `test_slow_replica_is_not_scanned_after_its_restart_without_permission_for_info`, which was the expected failure, and
`test_view_on_the_replica_of_an_emptied_primary_resumes_after_either_hint`.
