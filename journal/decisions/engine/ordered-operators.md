# Windows, as-of joins and quantiles on one ordered index

## Problem

A new user's 26 ordinary views were tried as written, and 16 were refused: five for window functions, three for aggregates, one
each for `ASOF JOIN`, `VALUES`, `LATERAL`, `EXCEPT` and `ROLLUP`, and three for the clock. The documented rewrite of a running
total stored every pair, and passed 9 GB on 129,000 rows. With this design 23 are exact as written. The other three need [the clock](../planner/clock.md).

## Design

| Part | Job |
|---|---|
| `OrderedIndex` | A two-level B+ tree of fixed-width entries with ranks, updated in sorted batches by Numba kernels |
| `SortedRows` | Encodes a group's salted 96-bit hash, the sort keys and the slot as bytes that sort. It is a cache |
| `Window` | Finds the affected rows by each function's `Reach`, and lets DuckDB evaluate those segments |
| `AsOfMatch` | Gives each left row the nearest right *time*. An ordinary join then fetches the row |
| `GroupSummary` | Aggregates changed groups again. Quantiles of large groups read two rows by rank |
| `ConstantRows` | `VALUES`, series and `SELECT` without `FROM` |

`LATERAL` is the existing decorrelation. Grouping sets are a union of aggregates. `EXCEPT` and `INTERSECT` count the sides of a
union. A running-total subquery is a `Window` read through an `AsOfMatch`. Variances are exact sums. A band join is an `Unnest`
of buckets and an equality, so the join operator did not change.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who evaluates a window | DuckDB, on segments | Kernels for each function and frame. In a profile of `lag`, DuckDB was 8% of the step, and the index's searches 36% |
| Small partitions | The same index | Reading them whole by hash: a second path, and 10 to 100 rows read for each change of a `lag` |
| What `AsOfMatch` emits | The time | The right row. Padding, error cells, ties and late-bound dimensions would all be written again |
| Group identity | 96 salted bits | The stored 64-bit hash, whose collisions can be constructed; or a dictionary of keys, which costs a probe and garbage collection |
| Sums of doubles in frames | Two 90-bit integer parts, and a list of the rare values outside them | DuckDB's own sum, whose digits depend on where a segment starts, so that `verify` would differ. An exact sum of a list for each row is quadratic |
| Interpolating a quantile | DuckDB, on the two neighbors, with the fraction's remainder as a constant | The formula in SQL. `lo*(1-d)+hi*d` differed from DuckDB in 476 of 3,001 groups of doubles at 0.95, and `lo+(hi-lo)*d` in 552. The chosen form differed in none |
| End of a running function's effect | Trials of 1, 16, 256... rows, until a stored result is reproduced | Always the whole suffix: an update of an unrelated column then recomputed all later ranks |

## Measurements

One dataflow in one thread, 1M orders, steps of 20,000 changes (30% inserts, 65% updates, 5% deletes), in the views of
`benchmarks/worker_workloads.py`. CPU time of single runs on a machine with a load of 60 to 90, so they are upper bounds. A plain
grouped `sum` took 2.9 us a change.

| View | us a change | View rows written for each |
|---|---|---|
| `lag`, with 30% of the rows in one partition | 9.4 | 2.3 |
| `as-of` | 8.6 | 1.2 |
| `running-total`, partitions of 10 | 11.0 | 5.2 |
| `rank`, partitions of 10 | 10.1 | 4.1 |
| `moving-sum` of 7 rows | 12.8 | 5.1 |
| `string-agg` | 7.9 | 0.8 |
| `stddev` | 12.1 | 0.5 |
| `rollup` | 5.2 | 0.5 |
| `except` | 2.6 | 0.3 |

Searching from the previous result, and growing the page pool by `mremap`, together took `lag` from 10.4 us (profiled) to 9.4.
They were not measured apart. The floor is about the 3 us of the stages around the operator, plus one cold search and one page
rewrite, about 1 us. What stands in the way: a window makes eight separate searches for each change, where one search and a walk
over adjacent entries would do.

From 1M to 10M rows, in one later run each at a load of over 100, `lag` went from 10.0 to 15.7 us a change (1.57 times), and
`running-total` from 12.0 to 20.1 (1.68 times). The target is 1.5. The view rows written for each change grew by 1.17 and 1.46
times, because fewer changes of a step share a row. `large-median` took 12.1 us with whole groups, and 8.3 by rank.

One whole pipeline ran `lag` on 10M rows with a partition of 3M, at 33,000 changes/s. It was exact, and its workers peaked at
2.6 GB. Its lag was 5.4 s at the median and 9.1 s at p99, while all of its processes got 0.82 cores on a machine with a load of
127. On an idle machine, `benchmarks/pipeline.py operators` then had a p99 of 0.77 s for `lag`, 1.23 s for `as-of` and 0.83 s for `running-total`, at 10M rows and 42,000 changes/s.

## Wrong guesses

- The first as-of benchmark ran at 3,500 changes/s. Its right side ended before 70% of the left rows, so each append really did
  change all of those.
- A constant column of a subquery was assumed to need no key in `ROLLUP`. Its total row showed the constant and not NULL. It is refused.
- An error in a running aggregate's argument first marked every outer row of its key, which blocked views that the plan with all
  pairs did not. Such rows now keep their time in the index, and a test compares the two plans under errors.
- Any cast of a subquery's time was assumed to keep its order, which `TIMESTAMP` to `TIME` does not. An independent test found the wrong rows.
- The right table of an as-of join was backfilled last, so each of its chunks matched all later left rows again. A run with 10M rows
  did not finish within its timeout, which left it about three minutes. The left table is now loaded last, and the run takes 3.3 us
  for each loaded row and 9.5 for each change, against 10.8 at 1M rows.

## Searches that overlap their cache misses

`benchmarks/operator_cpu.py lag` spent 33% of its time in `_find_ranks` at 1M rows, and 44% at 10M. Nanoseconds for each of 25,000 sorted keys of 32 bytes, in an index of 10M,
on a machine with a load of 60 to 100:

| Change | Search | Read by rank | Update |
|---|---|---|---|
| Before | 1,590 | 171 | 2,030 |
| 32 searches take turns, each with a prefetch | 480 | 95 | 2,030 |
| Huge pages too | 250 | 48 | 1,720 |
| Updates in place with `memmove`, instead of a merge. Not kept | 270 | 46 | 1,550 |
| Pages of 64 entries too. Not kept | 500 | 87 | 1,230 |

`_nrt=False` changed nothing. An update reads and writes a cold page of 3 kB, whichever way it does so.

The whole dataflow, in us a change, in three alternating rounds on a loaded machine:

| View | Before, 1M | Before, 10M | After, 1M | After, 10M | View rows a change, 1M and 10M |
|---|---|---|---|---|---|
| `lag` | 10.5, 8.4, 9.3 | 17.8, 18.6, 18.0 | 6.7, 7.3, 7.1 | 11.1, 11.1, 10.1 | 1.30, 1.49 |
| `running-total` | 11.2, 11.3, 11.6 | 21.1, 21.6, 22.9 | 9.3, 9.0, 8.3 | 18.1, 17.1, 16.9 | 2.69, 3.87 |

Both sizes became cheaper, so the growth is still 1.4 to 1.7 times for `lag` and 1.9 to 2.0 for `running-total`. For each view row written it is 1.24 to 1.45, and 1.31 to 1.42. Much of the rest is the
workload: at 1M rows, a step's updates fall mostly on the last 100,000 rows, so many share a result and a page.

## Searches from known ranks, and edits in place

A profile of `running-total` at 10M rows (1M in brackets) had, in seconds for 600,000 changes: hash probes 1.09 (0.46), index searches 1.04 (0.23), record reads 0.93 (0.54),
index updates 0.73 (0.25), and hash index merges only 0.14 (0.04). So the growth was cache misses, and not merges. Each change below is shown by its own kernel's time at 10M rows,
in one profile on a loaded machine.

| Change | Before | After |
|---|---|---|
| A page is edited in place from its first change, at ranks from the concurrent search. An update then touches one or two cache lines, and not 3 kB. The search costs about 0.1 more | 0.73 | 0.20 |
| A window keeps each input slot's output slot, and deletes by slot. It probed twice for each row that it rewrote | 1.09 | 0.27 |
| A search for an entry of known rank scans its neighbors: 70 ns a key against 180 | 1.04 | 0.86, with the update's search |
| `median` and `percentile_disc` read groups of over 8 rows by rank, instead of over 1,000, since all such groups share two queries. In us a change of `large-median`, at different loads | 12.2 | 8.1 |

Wrong guess: a scan to the bounds of a group of 10 rows took 250 ns, and a search 180. The scan's misses come one after another, and those of 32 searches overlap. So only blocks are scanned, and a
frame with a constant offset reads the row at that offset before it searches for its group.

At 10M rows `lag` went from 9.8 us (profiled) to between 5.4 and 6.3, and `running-total` from 13.7 to between 6.8 and 8.7. The manual has all operators. The ratio of `running-total` fell only from
2.0 to between 1.57 and 1.80, because the workload alone writes 1.44 times as many view rows. Uniform updates remove most of that, and gave these ratios in one run each:

| `running-total` | `rank` | `moving-sum` | `lag` | `median` | `large-median` | `string-agg` |
|---|---|---|---|---|---|---|
| 1.36 | 1.26 | 1.24 | 1.30 | 1.31 | 1.34 | 1.15 |

Not tried: a byte for each entry with the length of the prefix that it shares with its predecessor. Bounds of blocks and small groups would then need no entry at all.

### Measuring the lag

- Nine pipelines of 10M rows at once on an otherwise idle machine, each with its own PostgreSQL on one disk, had a p99 of 3 to 12 s, and the writers fell behind too. All of a batch had about the same figure,
  and `stddev`, whose load began after the others had ended, had 0.84 s. The disk is the likely cause, but was not measured. Nine of 1M rows had 0.34 to 0.95 s. The manual's runs were one at a time, with files in memory.
- Running all views in turn on one table of 1M rows deletes so many that only 30,000 to 43,000 changes a second find a row, which understates the ratio. Three fresh pipelines at once lacked
  cores, so their versions were larger, which overstates it. Their p99 reached 2.03 s. The manual gives both ratios.
