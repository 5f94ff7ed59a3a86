# ROW-34: a partition that joined and left between two catalog readings

The manual listed this as a limit, and a test confirmed it: after an outage, capture gave checkpoints inside the time
in which the partition belonged to the table, without its rows. The log has no DDL, and the rows may be gone for good.

Those positions need not be published. After a reconnection, or 5 s without a reading, the next checkpoint of a shard
with a partitioned table, or one whose `relhassubclass` is set, must reach the log's head.

Rejected, by reading the server's source: the counter of deleted `pg_inherits` rows would avoid most of these delays, but
a backend may report it 10 s late, and a crash resets it.

What remains: a join and a departure within one batch of a running capture, with a position between the two; and an only
child of an ordinary table, if `ANALYZE` clears the flag before capture returns. Closing the first needs positions at
exactly the LSNs of readings, which the server does not give for a snapshot. Closing the second would make every backlog
of every table one version. `test_only_child_that_left_before_an_analyze_is_noticed` is expected to fail.

Cost: such a shard's backlog is one version, and is read again if capture fails meanwhile. With a late log, its position
stands still for the length of the delay after each reconnection.
Test: `test_no_checkpoint_lacks_a_partition_that_joined_and_left_during_an_outage`.
