# ROW-34: a partition that joined and left between two catalog readings

The manual listed this as a limit, and a test confirmed it: after an outage, capture gave checkpoints inside the time
in which the partition belonged to the table, without its rows. The log has no DDL, and the rows may be gone for good.

Those positions need not be published. After a reconnection, or 5 s without a reading, the next checkpoint of a shard
with a partitioned table, or one whose `relhassubclass` is set, must reach the log's head.

Rejected, by reading the server's source: the counter of deleted `pg_inherits` rows would avoid most of these delays, but
a backend may report it 10 s late, and a crash resets it.

An ordinary table's only child seemed to leave no trace once `ANALYZE` had cleared the flag. But setting and clearing it are
transactional updates, so the `xmin` of the table's row in `pg_class` changes. A session that finds another `xmin` than the
stored one now skips to the head, as does any reading that finds the flag newly set. Within a session `xmin` alone does not: a
table that is often truncated would keep a late log from every checkpoint. An earlier release stored no `xmin`, which counts
as unchanged. Test: `test_only_child_that_left_before_an_analyze_is_noticed`.

A join and a departure between two readings of a connected capture leave no visible catalog row, and `pgoutput` sends nothing
for DDL. Readings around each position would only narrow the window, and a lock on the parent would block the application's `DETACH`.
But the join invalidates the parent in every server process. So capture prepares `SELECT 'now'::timestamptz` with the parents as
`regclass` constants, which the server records as dependencies (`ISREGCLASSCONST` in `setrefs.c`) and does not lock. An invalidation
makes it analyze the statement again, which changes the time. Capture executes it after each reading. If the time has changed, it
reads the catalog again, so that a later join must change the time again, and skips the positions since the reading before. An ordinary
table's new `xmin` in `pg_class` skips them too, unless its file has changed.

That costs one request for each batch. Harmless invalidations skip positions as well, and hold the shard while they recur in every batch.
Tests: `test_no_checkpoint_lacks_a_relation_that_left_before_its_batch_was_checked`, and
`test_no_checkpoint_lacks_a_further_child_that_left_within_its_batch`.

In the catalog, an only child, an `ANALYZE` and a `TRUNCATE` or rewrite between two readings look like the `TRUNCATE` alone. Skipping for
each would stop the shard of a table that is truncated continually. But unlike the row counters, the time of an `ANALYZE` goes straight to
shared memory (`pgstat_report_analyze`). So a new file now skips positions if that time, or that of the last reset of statistics, has changed
since the previous new file. That costs one query for each batch with a truncation.
Tests: `test_only_child_of_a_table_that_is_often_truncated_is_noticed` and `test_late_log_has_checkpoints_with_a_truncation_in_every_batch`.

What remains, as an expected failure: the same without `track_counts`, or on PostgreSQL 14, whose statistics collector is late and can lose reports.

Cost: such a shard's backlog is one version, and is read again if capture fails meanwhile. With a late log, its position
stands still for the length of the delay after each reconnection.
Test: `test_no_checkpoint_lacks_a_partition_that_joined_and_left_during_an_outage`.
