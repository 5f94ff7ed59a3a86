# DATA-10, HANG-1: the restore of a running copy lost changes, crashed the coordinator, or failed

**Found by:** the independent tester of the operator's tools, with four scripts that choose the order of the copy. All four showed their bug again before the fix, and passed after it.

| The copy | Effect |
|---|---|
| Has `history/` from a backfill, and `captures/` from after it | `fresh` with 5,000 rows `sent`, instead of 500 `delivered` and 4,000 `sent`. A new backfill's chunks counted as loaded |
| Has `history/` from before an `apply` that removed a view | `fresh` with an old row. The later log omitted that collection, and so seemed to have no change |
| Has `captures/` from after a segment's release | The coordinator exited with `StopIteration`, 22 times in 120 s |
| Listed its files 15 s before it read them | `restore` failed on a deleted copy that the last one refers to |

**Cause.** `restore` checked only that each log reached the views' cursors. Nothing recorded what a log was captured for.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Store each table's columns and predicate in the capture's record | Several kB in every segment's header and etcd write. It also misses a table that was removed and added again |
| Compare a digest of the tables with the restored catalog's | A stopped pipeline whose capture had not seen the last `apply` would be repaired needlessly |
| Store the last copy's record when the digest changes | Exact, but a listing needs every bucket |
| **Store the metadata's history record when the digest changes** | One read of the metadata store. A log is trusted only if the restored commit is not older than that |

**Fix.** `cluster/capture/coverage.py` also checks the log's start against every cursor, initial copy and backfill, and that each begun backfill exists with its chunks. What fails gets a new log and a repair.
A begun backfill that is gone is replaced by an empty one of the old generation, so the build ends its load and is compared with its source. Reporting the build as damaged was rejected: that freezes its whole group, and
its maintainer starts before the report is read. Backfills and repairs that the restored views never requested are dropped, since their numbers will be used again.
If the last commit cannot be read, the definitions come from the newest readable copy, and every view is loaded again.

**Cost.** About 50 bytes and the tables' names in each capture record. A record of 0.4.0 proves nothing, so a restore before the first start of this release repairs its shard.
Nothing stored tells an earlier restore of a running copy from a harmless one, so every pipeline that 0.4.0 has restored is repaired once after the upgrade.

Seven further pairs of four snapshots under load, two of them from just after an edit, gave exact views in a group and alone. The three pairs of one moment kept their generation.

**Tests:** tests/cli/test_restore_running_copy.py and tests/cluster/capture/test_coverage.py.
