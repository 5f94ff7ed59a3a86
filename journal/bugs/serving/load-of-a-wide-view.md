# MEMORY-6: loading a wide view passed the memory limit

**Found by:** the independent tester of limits: 2.7 GB under a limit of 1 GiB, with no query.

**Cause:** a load's threads followed the rows and the cores. Each held several tables, and a table was cut only by its row count, which is 420 MB of 100 integer columns.

**Fix:** tables are also cut at 128 MiB. The threads are limited by the view's width and by the rows' current limit in [the budget](../../decisions/serving/memory-budget.md).

**Partly fixed.** The script passes, with 1,112 MB after a restart. During the backfill the peak is still 1,840 MB, probably since a step's pieces are decoded whole, several at a time.
That run had five cores, and the old code was not run on those.

**Cost:** a wide view loads in one thread under a small limit.

**Test:** `test_threads_of_a_load_follow_the_memory_and_the_width`.
