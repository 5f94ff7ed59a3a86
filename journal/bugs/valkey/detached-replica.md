# ROW-24: a detached replica inherited its primary's stored copy

> Superseded in part by [A detached replica kept its primary's rows if its keys were written again](detached-replica-with-rewritten-keys.md)

The independent tester of the stores ran `CLUSTER REPLICATE NO ONE`, after which deleted keys stayed in the view. The
replica flushes without logging that, and keeps the replication ID as `master_replid2`, by which it claimed the copy.

`master_replid2` now counts only for a primary with slots, and only if no primary has it as `master_replid`. Cost: a scan
of the other nodes. Not covered: a replica that is detached and given slots, while its old primary also fails over, all
in one outage of capture. Test: `test_detached_replica_does_not_inherit_the_stored_copy`.

The test failed once in a full run, before its fault: it opened a session while the nodes still disagreed on their roles,
which capture rightly answers with a transient error. Its setup now waits until they agree. The fault and the assertion
are unchanged.
