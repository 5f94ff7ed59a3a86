# A flipped bit in the metadata file's log rolled the pipeline back

> Superseded in part by [Restored metadata took readers back](restored-metadata-starts-a-new-era.md).

**Found by:** the independent tester of commands.

**Symptom:** After a clean stop of `crossfeed run` and one flipped bit in `metadata.sqlite3-wal`, readers saw version 8 after version 31, until a repair had ended. Nothing named the damage.

**Cause:** Nodes end by SIGKILL, so the last commits stayed in SQLite's log. Its recovery takes a frame with a wrong checksum for the end, and the earlier state passes every check.

**Fix:** Once its nodes have exited, `crossfeed run` checkpoints and truncates the log. Damage to the main file is detected by the records' checksums.

**Still open:** Damage to the log after a crash, or after nodes that were started one by one. `test_log_that_is_damaged_after_a_crash_is_refused_or_read_in_full` is expected to fail.
Two methods were rejected without a trial, since a false alarm costs a drop of the pipeline. A parser of the log would have to tell damage from the frames of failed
and concurrent writes. A second file with the last revision would refuse a backup that copied the files at different times.

**Test:** `test_stopped_pipeline_leaves_no_commit_in_the_log`. **Cost:** A stop writes the log's pages, and waits up to 10 s if another process holds a transaction open.
