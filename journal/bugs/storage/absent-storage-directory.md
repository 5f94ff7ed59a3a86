# ROW-11 and LIMIT-5: objects and metadata were assumed to belong together

The independent tester of storage started a pipeline once before its volume was mounted. Capture wrote a segment to the
empty directory, registered it and acknowledged it to the source. With the volume back, the segment was missing, which
counted as transient, so the view stayed `stale` for good. The same tester followed the full-disk hint to change
`local_directory`, which silently began a second pipeline and abandoned the first one's slot.

- The pipeline's store has a marker object (`storage/marker.py`). `crossfeed run` refuses to start without it, and capture
  checks it before each session, which covers clusters and S3 endpoints. A store of an earlier release gets the marker once
  it shows one registered object. `drop` does not check, because it must release the slots of a pipeline whose objects are lost.
- A segment that a version has failed to read for 15 s, and that the coordinator also finds missing or corrupt in the
  marked store, starts a repair of its shard. So does a connector's lost state. That also heals pipelines that the bug has hit.
  The delay is there because a MinIO node that has just rejoined can deny an object.
- A `local_directory` without `metadata.sqlite3` is refused if the default directory has that file, or if a local `url` has a
  pipeline's objects. The hint now says to move the directory.

Not detected: a move between two explicit `local_directory` values with an S3 `url`, since a bucket prefix may be shared.
Cost: one read per capture session. Two pipelines without etcd can no longer be created in one directory.
Tests: `tests/storage/test_marker.py`, `test_lost_segment_is_repaired_and_an_empty_store_is_refused`.
