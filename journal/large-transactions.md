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
