# The documented backup of a pipeline with `extra_buckets` could not be restored

**Found by:** the independent tester of backups, who copied `storage.url` as the manual said. `restore` then reported that it "has no pipeline", with a hint about the volume.

**Cause.** Each object's name chooses its bucket, so that copy had a third of the objects. The procedure was wrong.

**Fix.** The manual says to copy every bucket. `restore` names `extra_buckets` if it finds a part of a pipeline, or another number of buckets than the pipeline had.
The tester's script still copies one bucket, and so still fails: two thirds of its objects exist nowhere. Its control is the new procedure.
The tester of the restore fixes confirmed that the script is wrong: it follows the former manual, `restore` refuses its copy with the new message, and its control restores exact rows.

**Test:** `test_restore_names_extra_buckets_if_the_marker_is_missing`.
