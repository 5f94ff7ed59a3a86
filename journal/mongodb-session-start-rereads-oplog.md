# A session on a sharded MongoDB starts by reading up to 300 s of the oplog again (open)

The second tester of the connector fixes killed capture after 100 s of 29,000 updates a second to a field that no view uses. The next
commit took 47 s to appear, against 5 s before the fix of ROW-35. After 240 s of that load it took 79 s. The window's event limit bounds what passes the pipeline, not what the server
transforms and drops. The rows are right, and the views are not `fresh` meanwhile.

It is kept as a cost of that fix, since the old bug left wrong rows for good. None of these options was built:

| Option | Why not |
|---|---|
| Count in the background | After a restore, lost rows would be published as `fresh` until the count ends |
| A window of 10 s | Most restores of a shard that is written less often would go unnoticed again |
| A cursor for each segment | It divides the time by `backfill_parallelism`, and does not bound it |
| A cursor at each counted event's time | It suits only sparse events, and the token would need all their times. The most promising one |

Expected failure: `test_session_start_does_not_read_the_oplog_between_captured_changes_again`.
