# TRUNCATE hid an only child that joined and left

An only child, an `ANALYZE` and a `TRUNCATE` between two catalog readings leave the same `pg_class` row as the `TRUNCATE` alone. Capture told them
apart by the statistics' time of the last `ANALYZE`, which PostgreSQL 14 reports late and `track_counts = off` omits. Versions in between
then lacked the child's rows. This replaces that part of [transient-partition.md](transient-partition.md).

| Option | Result |
|---|---|
| Skip to the head after every new file | Exact, but a table that is truncated in every batch gets no checkpoint |
| Also allow the commit of the transaction that is `pg_class.xmin` | Not built. A subtransaction's xid is not in the log, nor is `CLUSTER`, and two tables need a common position |
| Also allow an LSN that is read between two equal readings of the tables' `pg_class` rows (chosen) | Needs nothing from the log or the statistics, and covers all tables at once |

The three reads are one request, so a round trip does not widen the interval in which another truncation voids the LSN. The session splits a part of
the log there, because a part otherwise ends where the stream happens to pause. The `ANALYZE` probe is gone.

Cost: a truncation delays the position by about one batch. With over 200 truncations/s and 0.2 s batches, one 8 s run each gave 4.9 checkpoints/s and
16 requests/s before, and 4.5 checkpoints/s and 23 requests/s after.

The old test of a late log expected a checkpoint at the end of each part. That position lies between two truncations, and is exactly what cannot be
proved. Its replacement expects a checkpoint with exact rows in each batch, also for a subtransaction and for `CLUSTER`.
Tests: `test_only_child_of_a_table_that_is_often_truncated_is_noticed`, now also on PostgreSQL 14, and the two after it.
