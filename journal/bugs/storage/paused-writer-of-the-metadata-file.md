# A paused process holds the metadata file's write lock (open)

**Found by:** the reviewer of tests. Under `crossfeed run`, one of 400 pauses of a capture fell inside a write, and every commit waited until it resumed.

**Cause:** SQLite's write lock is a lock of the operating system, which ends only with its transaction or its process.

**Why it stays:** No other process can break that lock without ending its holder, and an operator who pauses a process expects it to survive. Nothing is lost, and the views
turn `stale` with the cause. etcd has no such lock. No fix was attempted.

**Test:** `test_paused_writer_does_not_block_another_process`, expected to fail.
