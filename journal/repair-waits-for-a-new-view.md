# The repair of a published view waited for a new view's scan

**Found by:** the independent tester of edits during faults.

**Symptom:** A table had a gap while a new view scanned it for 100 s. The published view was `stale` for 97 to 113 s, instead of 3.

**Cause:** A connector ends all backfills of a table together. After a lost slot, the rest of the scan also became a repair, which was merged with the published view's.

**Fix:** A scan that began before its table's gap delays no other backfill, since its build repairs the table anyway. A new build starts no read of a table
while a published view repairs it, or for 10 s after that view needs to. Reads for published views go first. The two cases now take 3 and 5 s.

**Rejected:** Ending the scan at the gap. The rest would be read by a comparison, which cannot resume after a restart.

**Cost:** A new build no longer shares the published views' comparison.

**Still open:** A running scan delays a repair that has no gap in the source's log, as after a lost segment or `verify --repair`, and another view's rebuild from that table.
That needs connectors that end one backfill at a time. `test_repair_without_a_later_gap_does_not_wait_for_a_running_scan` is expected to fail.

**Tests:** `test_scan_from_before_a_gap_delays_no_other_backfill`, `test_new_build_reads_a_table_after_the_repair_of_a_published_view`

The tester of this fix showed one more open case: the rewrite and the new view both arrive while capture is down. The scan then starts at the checkpoint that registers the gap,
so the repair still ends with it (over 66 s, against 7 s without the new view). No fix was tried.
