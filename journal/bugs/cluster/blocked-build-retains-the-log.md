# A build that an error blocked retained the whole log

**Found by:** the independent tester of the cluster, as a lead. The cluster's developer reproduced it.

**Symptom:** An edit added `note::INT`, which failed for one row. The old build went on, and the new one followed the log too, but capture deleted no segment
until the row was corrected. A new view with an error did the same.

**Cause:** A build keeps its first backfills until it is published, since they say where it becomes exact. Capture retained the log from the start of each backfill.

**Fix:** A backfill retains the log only until the cursors of its builds are past its start. The replay then continues from the cursor (`find_replay_start`).
The chunks stay until publication, and do not grow. A build that cannot advance, as with an unreachable source, still needs its log.

**Test:** `test_edit_that_an_error_blocks_releases_the_log`
