# `verify` accepted a wrong keyless count that concurrent writes could explain

> Superseded in part by [`verify` failed on right keyless tables that the release verified](keyless-table-without-a-replay.md).

Replaces [verify-of-keyless-counts.md](verify-of-keyless-counts.md)

A read had no position in the log, so any difference within the logged inserts and deletes was dropped. A count that was wrong by exactly those writes did not even differ.

The table is now read in one snapshot. A temporary copy of the slot decodes the log up to a checkpoint of capture after that snapshot. The snapshot, plus the transactions that it does
not show, minus capture's changes since the mirror's position, is the table at that position.

The wrong guess was that the backfill's compensation could be reused. It selects changes by xid, and stored segments have none.

| Other option | Why not |
|---|---|
| Store xids in segments | Changes the stored format, and costs every change for a rare command |
| Accept any prefix of the log that matches | Commits become visible in another order, and a row with +1 and -1 matches an error of 1 |
| Exit with 1 if a row was written during the read | Every busy, right table would fail |
| Lock the table until a checkpoint | Blocks the application's writes |
| A new slot with an exported snapshot | Waits for all open write transactions, and its LSN is no checkpoint either |

**Cost:** One free slot, and a second decoding of the WAL that is written during the read. A stopped capture, or a streamed transaction in all four attempts, gives exit code 1.
With 200,000 rows on four cores, alternating the versions: 5.0 s before and 5.4 s after without load; 6.6, 7.5, 8.1, 7.8 s before and 7.2, 7.6, 8.6, 8.9 s after under skewed writes.
No run reported a difference.

**Tests:** `test_copy_count_is_reported_only_if_it_is_wrong`, `test_copy_count_is_exact_under_concurrent_writes`
