# MEMORY-2: idle transactions each kept a copy of a dimension

**Found by:** the independent tester of limits: 200 idle sessions took 5.2 to 5.9 GB under a limit of 1 GiB.

**Cause:** the kernel needs a dimension's column in contiguous memory, so each version that is still held has a whole copy. Nothing counted or released those.

**Fix:** they count in [the budget](../../decisions/serving/memory-budget.md). While memory is short and replaced arrays hold over an eighth of the limit, the writer publishes a time before which snapshots must be released.
Such a transaction's next query fails with 40001 and the cause. Query nodes release those versions too, apart from the served ones and the last 10 s. The script's gateway went from 693 to 898 MB.

Keeping only each version's changes, and rebuilding an old array on demand, would fail no transaction. It was not built: readers refer to the arrays directly.

**Cost:** a long transaction can fail on a node that is short of memory.

**Tests:** `test_only_the_oldest_versions_expire_and_only_if_they_hold_the_memory`, and the two after it.
