# One transaction of 10M rows

## Question

Does a very large PostgreSQL transaction stay atomic for readers, and which roles' memory follows its size?

## Method

`crossfeed run` with two workers and local storage. The view joins 10M orders of four columns to 1,000 customers.
One `UPDATE` changes a column of 1M rows, or, in a second run, of all 10M. A SQL client reads `count(*)` and
`sum(amount)` every 0.2 s. Resident memory is sampled every 50 ms and summed by role. There was one run of each
size, on a 32-core machine whose load average was about 60, so the times are upper bounds.

## Result

All 321 reads of the 10M run showed either none or all of the transaction, as did the 31 of the 1M run. It was
served 72 s after its commit, and the 1M transaction after 6.5 s.

Peak memory in MB, before and during the transaction:

| Role | 1M rows | 10M rows | 10 s after the 10M rows |
|---|---|---|---|
| Capture | 475, 636 | 452, 620 | 471 |
| Workers (both) | 2,338, 2,363 | 2,081, 3,752 | 3,381 |
| Gateway | 356, 541 | 365, 2,152 | 860 |
| Coordinator | 204, 205 | 203, 203 | 203 |
| Compactor | 160, 160 | 160, 160 | 160 |

Capture is bounded by its 64 MB batches. The workers and the gateway are not: they grew by about 170 B and 180 B
for each changed row. The workers' 1M figure is no evidence against that, because it fits in memory that the
backfill had left allocated (reasoning).

## Bounding the other roles

- Workers kept every replaced row for a rollback. From a version's third step they free them, and reload if it fails.
- The gateway held the whole delta. It now streams slices of 16 MB into one transaction.
- That was not enough: DuckDB keeps each registered Arrow table until the commit. They are now released one by one.

`python -m benchmarks.rebuild large-transaction 10000000` updates all orders of the freight view. Its figures leave
out mapped files, which now hold the workers' state. One run each on a busy machine, in MB before and at the peak:

| | Capture | Workers | Gateway | Served after |
|---|---|---|---|---|
| The first two changes, default `memory_limit` | 650, 736 | 541, 1,399 | 428, 2,509 | 93 s |
| With `memory_limit = "600MB"` | 673, 778 | 570, 1,355 | 314, 1,810 | 90 s |
| And the third change | 663, 774 | 504, 1,450 | 367, 1,150 | 98 s |

Every read showed none or all of the transaction. A transaction this large takes the view past 60 s of lag on two
workers. That the workers' peak follows the step and not the transaction is reasoning: only one size was measured.
