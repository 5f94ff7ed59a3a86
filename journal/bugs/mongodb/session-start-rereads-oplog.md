# A session on a sharded MongoDB started by reading up to 300 s of the oplog again

The second tester of the connector fixes killed capture after 100 s of 29,000 updates a second to a field that no view uses. The next
commit took 47 s to appear, against 5 s before the fix of ROW-35. After 240 s of that load it took 79 s. The window's event limit bounds what passes the pipeline, not what the server
transforms and drops. The rows are right, and the views are not `fresh` meanwhile.

The resume token now has the process id of each shard's primary, read before and after each cursor is opened. A session that finds the same ids skips the count.
A restore starts a new process, and a forced failover promotes another one. The old primary cannot return without its events either: rollback has an invariant
that the common point is not before the commit point, so the process exits.

A router does not report the shards' process ids, but `$currentOp` shows the `hello` commands that wait on each shard, and each names the id. A server answers
at once if the id is not its own. That needs only `inprog`, which the role had. A shard with no such command, or with two ids, makes the session count.
The cost is two `$currentOp` requests for each session, and one for each further cursor of a backlog.

The first session after a shard's restart or election still counted. Since [each shard proves its older entries directly](restore-of-one-shard.md), the window is 5 s.
In two runs with four step-downs, four killed primaries and four restarts in all, the first commit afterwards showed within 0.9 to 5.3 s, and none caused a repair. The shared machine
reached only 2,000 to 6,000 writes a second, not the tester's rate. None of these options was built:

| Option | Why not |
|---|---|
| `$indexStats`, whose `since` is the process's start | The `read` role lacks that action, and it covers only shards that have the collection now |
| The process's random part of `$createObjectId` | It worked on 8.3, but no 8.2 was at hand to check that it has the operator |
| Count in the background | After a restore, lost rows would be published as `fresh` until the count ends |
| A window of 10 s alone | Most restores of a shard that is written less often would go unnoticed again |
| A cursor for each segment | It divides the time by `backfill_parallelism`, and does not bound it |
| A cursor at each counted event's time | It suits only sparse events, and the token would need all their times |

Test: `test_session_start_does_not_read_the_oplog_between_captured_changes_again`. Its case `restart_shard` now lets those 5 s pass after the updates.
