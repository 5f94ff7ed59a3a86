# STOP-19: a deleted cache directory stopped a gateway's views

**Found:** By the independent storage tester, with rows on disk.

**Cause:** The directories of evicted buffers and of DuckDB's spill files were created only at the start.

**Fix:** They are created before each write, and before each query of a view.

**Cost and limits:** One system call each.

**Test:** `test_buffers_are_evicted_after_the_cache_was_deleted`
