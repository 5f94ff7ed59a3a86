# STALL-4: scans that waited for memory starved lookups

**Found by:** the run at full size, which refused 35% of the analysts' queries, and the independent tester of overloads.

**Cause:** a scan slept for memory while it counted toward its user's 12 running queries, and toward the divisor of each scan's threads. Any 12 long queries blocked lookups in the same way.

**Fix:** three classes of work, each with its own queue. A query starts as a short one, and releases that slot before it queues for many rows or much memory.

- The queue of large work has no timeout, since one such query can run longer than any sensible one. Its length is bounded instead.
- A large scan shares the threads only with large scans that work. While others wait for its memory, it uses all threads for unclustered keys too.
- The estimate counted each byte of a bitmap as a state of 24 bytes or more, and every median as a sort of all rows. Those would have queued with the heaviest queries.

| Option | Outcome |
|---|---|
| Release the slot only while waiting for memory | Not built. Lookups would still wait behind scans that need no memory |
| Interrupt and requeue a query that turns out to be long | Not built. It discards work in an overload, and an interrupt aborts DuckDB's transaction |

24M rows, four cores, a limit of 750 MB, and aggregations that are calibrated to need 2.2 cores. One run each:

| | Aggregations refused; p99 | Lookups refused; p99 | Cores used |
|---|---|---|---|
| Before | 41 of 87; 38 s | 148 of 250; 5.55 s | 1.39 |
| Classes of work, beside a test run | 0 of 54; 85 s | 0 of 250; 0.31 s | 1.06 |
| Classes of work | 0 of 80; 54 s | 0 of 250; 0.08 s | 1.63 |
| With the budget, whose rows shrank to a quarter of the limit | 0 of 44; 31 s | 0 of 250; 0.32 s | 1.99 |
| Final, with all threads for the only scan | 0 of 69; 21 s | 0 of 250; 0.08 s | 1.90 |

**Cost:** a scan that is refused has been planned first. Large queries wait instead of failing. A query that is slow for a reason that its row counts do not show, such as `pg_sleep`, stays in the short class, where 12 of one user still block that user.

**Tests:** tests/serving/test_work_classes.py. Two tests of full queues in test_session.py expected a count of 1,000 rows to wait for an endless join, and now probe with a join.
The tests of reservations moved to tests/serving/test_memory_budget.py.
