# Leads about the cluster and the storage

The independent testers suspected these from the code. The first three were then reproduced by their tests, and the last only as a unit.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| A deposed coordinator stays active | A cancelled chain of versions awaited its commit, which retries for as long as etcd is cut off | The commit is cancelled too. Fencing makes its late write harmless | `test_cancellation_does_not_wait_for_a_blocked_commit` |
| A build that waits for one source blocks other views' repairs | No backfill or repair of a table ends until the build has copied its donors, and it copied only while all its sources were up | The copy needs only the shards of its own table | `tests/system/rebuild/test_waiting_builds.py` |
| A stray file among the objects ends capture or the coordinator | Garbage collection parsed every listed name | Other names are ignored | `tests/storage/test_stray_files.py` |
| A full `TMPDIR` ends capture | `OSError` was not handled | It is reported as the cause, and retried | `test_full_disk_is_a_transient_error` |
