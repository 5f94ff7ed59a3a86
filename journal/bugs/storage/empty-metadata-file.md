# An empty metadata file started a second pipeline

**Found by:** the independent tester of disks and commands.

**Symptom:** With `metadata.sqlite3` truncated, `check` found no problem, and `run` read every table again. The first pipeline's slot retained WAL.

**Cause:** The check for another pipeline's objects ran only if the file did not exist.

**Fix:** It runs unless the file has a pipeline. It still does not cover a bucket, where several pipelines may share a URL.

**Test:** `test_empty_metadata_file_beside_objects_is_refused`
