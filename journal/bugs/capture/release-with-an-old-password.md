# A removed source was released with the password of capture's start

**Found by:** the independent tester of edits during faults.

**Symptom:** A password was rotated by SIGHUP. The source was later removed, and the lease moved before the release. The slot stayed and retained WAL.

**Cause:** Each holder of the lease began with the process's first file, and a removed shard gets no later one.

**Fix:** The process remembers its last configuration for each URL of the shard, also as a standby. A holder begins with the newest one whose URL is that of the stored log,
apart from the credentials. The newest of all would be wrong after an edit of the host.

**Test:** tests/cluster/capture/test_removed_source.py
