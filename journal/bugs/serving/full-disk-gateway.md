# STOP-5: a full disk failed every query, and ended a restarted gateway

**Found:** By the independent storage tester.

**Cause:** The gateway's PostgreSQL writes its catalog and WAL to the cache directory, and a failed `initdb` counted as
a configuration error.

**Fix:** A failed write discards the data directory, and with under 16 MB free the new one is in `/dev/shm`. If that
fails too, the error is a `LocalDiskError`. Always using `/dev/shm` was rejected: a container has 64 MB there, and
temporary files may take 1 GB.

**Cost and limits:** About 10 MB of memory for each such server. A killed gateway leaves them until its next start.

**Test:** `test_server_runs_in_memory_while_the_disk_is_full`
