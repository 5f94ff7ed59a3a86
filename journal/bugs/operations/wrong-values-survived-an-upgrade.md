# DATA-22: wrong rows of earlier releases survived an upgrade

**Found by:** a review of the manual's upgrade steps, and a lead of the independent tester of backups and upgrades.

| Rows | On the released programs | Now |
|---|---|---|
| A Delta decimal that 0.3.0 had wrapped around | 5155525310426098.055685211 was 9253917035.677..., and still `fresh` under 0.4.0 | The table is read again, and the view names the cell's error |
| A `timestamp_nanos` partition value whose offset 0.3.0 had ignored | 0.4.0 already corrects it, with and without `partition_time_zone` | Unchanged. A check for it was written and removed |
| A Delta file that 0.2.0 had pruned although an error cell in it counts as NULL | The view lacked the row, and was still `fresh` under 0.4.0 | The repair of builds from before 0.3.0 includes such a source, and the row returns |
| A MongoDB `JSON` value from a post-image | Not reproduced. The manual asked for `verify --repair` | A resume token of version 1 is a gap in each collection with a `JSON` column |
| Rows that the `lookup` path of 0.2.0 had lost | Not reproduced: a paused log beside a new unique index lost no row | Unchanged. The repair clears the shard and looks up every referenced key, so the manual's step was obsolete |

**Delta Lake** has no checksums, so a repair reads a whole table, and an upgrade must not reload what is right. A cursor does not show which release read a row, so `earlier_values` looks for the fault's precondition:
a file whose decimal has a smaller scale than its column and more integer digits. The cursor then records `has_checked_values`.
The other Delta faults of 0.2.0 stopped a view or lowered its position, and leave no wrong row: a hole in the log is found at each session's start.

The first version of that check let a missing file end the log, which failed the archives' tests, since they delete the data files. It now skips such a file.

**Not covered.** A pre-filter of 0.2.0 on a column outside `null_on_error` may have skipped an error cell, so the view lacks a row for which it should have stopped. Covering that would read every pre-filtered Delta table again,
since even a `BIGINT` can fail. Nor is a wrapped decimal found once its file has been rewritten.

**Cost.** Once: the footer of each file of a Delta table with a captured fractional decimal, and a comparison by checksums of each collection with a `JSON` column.

**Tests:** `test_suspect_table_has_one_gap`, `test_json_column_of_an_earlier_release_is_repaired_once`, `test_only_a_filter_on_a_column_with_null_on_error_repairs_a_delta_source`
