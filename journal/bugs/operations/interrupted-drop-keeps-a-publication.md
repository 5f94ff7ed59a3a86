# An interrupted `drop` left a moved shard's publication

**Found by:** a lead of the independent tester of disks, reproduced by a developer.

**Symptom:** `drop` was killed between a slot and its publication, and was run again. It reported success. The publication stayed if the URLs had been
reordered since the last run, and they were also edited or the metadata was lost. With only the reordering, only the loss or neither, nothing stayed.

**Cause:** The objects of other shard indexes were found through their slots.

**Fix:** `drop` also lists the publications. A running capture still goes by slots, so one that is killed at that point leaves the publication until `drop`.

**Rejected:** Dropping the publication first. A slot that outlives its publication retains WAL, and cannot decode the changes in between.

**Test:** `test_publication_of_a_moved_shard_is_dropped_after_an_interrupted_drop`
