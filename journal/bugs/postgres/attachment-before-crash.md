# A partition that was attached just before a crash of the source was never read

The independent tester of PostgreSQL created, loaded and attached a partition in one transaction, and then crashed the source
or promoted its standby. The view stayed `fresh` without the partition's rows.

Cause: the same proof as in [the aborted `ALTER COLUMN`](aborted-ddl-hides-attachment.md), by another route. The WAL
has no command ids, so every replayed catalog row has `cmin = 0`.

Fix: the proof counts only for a transaction whose xid is newer than the session's first snapshot. A crash or a failover ends
the session, so that transaction was never replayed, even if it was prepared. Storing the server's start time would keep the
proof across sessions, but a backend's crash replays the WAL without changing that time.

Cost: a partition that is created and written while capture is not connected is read once. During the table's backfill, or with
only column grants, that is a repair. Test: `test_partition_that_was_attached_before_a_crash_is_read`.
