# `check` passed files that `run` refused

**Found by:** the independent tester of disks and commands.

**Cause:** Only the start of `run` tested the marker, removed shards and `monitoring.listen`. Neither tested for a full disk.

**Fix:** `check` tests all four, and writes no marker. It accepts a removed shard while the pipeline runs, and does not bind the address, which that pipeline may hold.

**Test:** `test_check_finds_what_run_refuses_at_its_start`
