# ROW-34: a partition that joined and left between two catalog readings

The manual listed this as a limit, and a test confirmed it: after an outage, capture gave checkpoints inside the time
in which the partition belonged to the table, without its rows. The log has no DDL, and the rows may be gone for good.

Those positions need not be published. After a reconnection, or 5 s without a reading, the next checkpoint of a shard
with a partitioned table, or one whose `relhassubclass` is set, must reach the log's head.

Rejected, by reading the server's source: the counter of deleted `pg_inherits` rows would avoid most of these delays, but
a backend may report it 10 s late, and a crash resets it.

An ordinary table's only child seemed to leave no trace once `ANALYZE` had cleared the flag. But setting and clearing it are
transactional updates, so the `xmin` of the table's row in `pg_class` changes. A session that finds another `xmin` than the
stored one now skips to the head, as does any reading that finds the flag newly set. Within a session `xmin` is ignored: a
table that is often truncated would keep a late log from every checkpoint. An earlier release stored no `xmin`, which counts
as unchanged. Test: `test_only_child_that_left_before_an_analyze_is_noticed`.

What remains: a join and a departure between two readings of a connected capture, with a position between the two. A dropped
partition leaves no visible catalog row, and `pgoutput` sends nothing for DDL. Readings just before and after each position
would only narrow the window. Closing it takes a lock on the parent from one reading to the next, which would block the
application's `DETACH`. One case of `test_no_checkpoint_lacks_a_relation_that_left_before_its_batch_was_checked` is expected
to fail.

Cost: such a shard's backlog is one version, and is read again if capture fails meanwhile. With a late log, its position
stands still for the length of the delay after each reconnection.
Test: `test_no_checkpoint_lacks_a_partition_that_joined_and_left_during_an_outage`.
