# wait_for returned without an appended shard's commits

**Found:** By the independent tester of the fixes, on that of ANS-23.

**Cause:** It took the shards from the served build, which was frozen at the heads of its idle shards.

**Fix:** A call without a position needs both the heads and a `complete_at` after the call, which a frozen build does
not reach.

**Cost and limits:** A clock that is off can delay the call until nodes have read the coordinator's, but cannot end it.

**Test:** `test_frozen_build_at_the_head_of_its_shards_does_not_end_the_wait`
