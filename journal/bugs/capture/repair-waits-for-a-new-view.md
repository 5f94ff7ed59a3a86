# The repair of a published view waited for a new view's scan

**Found by:** the independent tester of edits during faults.

**Symptom:** A table had a gap while a new view scanned it for 100 s. The published view was `stale` for 97 to 113 s, instead of 3.

**Cause:** A connector ends all backfills of a table together. After a lost slot, the rest of the scan also became a repair, which was merged with the published view's.

**Fix:** A scan that began before its table's gap delays no other backfill, since its build repairs the table anyway. A new build starts no read of a table
while a published view repairs it, or for 10 s after that view needs to. Reads for published views go first. The two cases now take 3 and 5 s.

**Rejected:** Ending the scan at the gap. The rest would be read by a comparison, which cannot resume after a restart.

**Cost:** A new build no longer shares the published views' comparison.

**Left open by that fix:** A running scan delays a repair that has no gap in the source's log, as after a lost segment or `verify --repair`, and another view's rebuild from that table.

**Tests:** `test_scan_from_before_a_gap_delays_no_other_backfill`, `test_new_build_reads_a_table_after_the_repair_of_a_published_view`

The tester of this fix showed one more open case: the rewrite and the new view both arrive while capture is down. The scan then starts at the checkpoint that registers the gap,
so the repair still ends with it (over 66 s, against 7 s without the new view). A mirror's copy that waited for a compactor had the same effect.

## Ending one backfill at a time

`try_end_backfill` both tests whether the table is exact, and stops what the log does for a backfill. Only the second part must wait for the other backfills.
So while a table is still scanned or copied, capture asks `is_table_exact`, which is the same test without effects, and ends each backfill that is stored and needs no copy.
Such a backfill would have ended at the same checkpoint had it been the only one. The log after it is the one that published views already follow during a scan.

With `crossfeed run` under updates, and a new view's scan held by a lock, `verify --repair --force` took 16 s, comparison included. Before, it ended only after the lock was released, at 40 s.

**Still open:** PostgreSQL's rows whose key has changed without their TOAST value. Their recovery starts once the log has passed the chunks of all backfills,
and an earlier start would stop recording moves that the running scan still needs. While there is such a row, the repair waits as before:
`test_repair_with_a_moved_row_does_not_wait_for_a_running_scan` is expected to fail. A shard also runs its scans one after another, so a rebuild that needs a scan of its own waits for earlier ones.

**Tests:** `tests/sources/postgres/reads/test_concurrent_backfills.py`. It replaces an expected failure that asserted on `list_tables_being_scanned`, which must go on naming the table.
