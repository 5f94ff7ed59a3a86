# Tail latency

## Problem

The target at 50M orders, 15M shipments and 50,000 changes/s is a p99 lag of 2 s and a maximum of 5 s over 30 minutes.
The first such run (a75bb2f) had a median of 0.5 s, but a p99 of 4.2 s and a maximum of 8.8 s. Its sources, load and
gateway shared 12 cores, and MongoDB took only 5,600 of 10,000 changes/s.

## Where a version's time goes

Timers around each stage, in every process, for 120 s of full load on 16 cores, before any change. A version has
about 10,000 changes. The floors are estimates.

| Stage | Floor | Median | p99 | Maximum |
|---|---|---|---|---|
| Waits for capture's and the coordinator's 0.2 s intervals, and the client's poll | 225 ms on average | | | 450 ms |
| Capture stores and registers a segment of orders | Three `fsync` calls, 3 ms | 5 ms | 74 ms | 242 ms |
| Workers' step | 2 µs a change on four workers, and two `fsync` calls: 7 ms | 37 ms | 124 ms | 170 ms |
| Commit | Three `fsync` calls, 3 ms | 4 ms | 44 ms | 151 ms |
| The gateway reads the layer | 1 ms to decode | 8 ms | 32 ms | 99 ms |
| The gateway applies it | 1.5 µs a change, 15 ms | 38 ms | 444 ms | 1,318 ms |
| Lag of orders | 250 ms | 380 ms | 1,030 ms | 1,670 ms |

The median is mostly the two intervals, which trade lag for CPU and are a setting. The tail was the gateway's one
lock. Its writer merged pending changes itself (up to 0.45 s), and waited for each checkpoint (up to 1.4 s) and for
the end of each compaction. All three follow the table's size, and grow several times on saturated cores: in the
28-minute run below, a checkpoint took up to 4.2 s and a merge 6.0 s.

## Maintenance beside the writer

A pending version touches only the in-memory database, so it never needed to wait for the file.

| Option | Outcome |
|---|---|
| Shorter, more frequent checkpoints and merges | Each merge scans the table, so their total grows. Not built |
| Seal the pending tables, and start a second pair | Queries need a second anti join, and the view's SQL a second form. Not built |
| Merge from a snapshot, and keep the changes whose delta number is past it | Chosen. Queries do not change |

A compaction ends in the same way: its last catch-up reads a snapshot, and the new table takes over what is pending
since. The writer waits only for a version that would take the pending changes past a sixteenth of the table, or
that ends a staged fan-out.

`python -m tests.serving.measure --analysts 6 --duration 80 --fanout-interval 80 --threads 5` has only the gateway's
share of the lag, at 50M rows. Three runs each, side by side on 5 cores each, with the cores rotated:

| Change | Lag p99 | Maximum | Cores | Q1 median |
|---|---|---|---|---|
| Before | 0.71, 0.68, 0.64 s | 0.99, 1.11, 0.81 s | 1.50 to 1.57 | 0.38 to 0.46 s |
| No `fsync` of the cache file | 0.83, 0.62, 0.65 s | 1.23, 0.82, 0.84 s | 1.49 to 1.59 | 0.39 to 0.46 s |
| Also maintenance beside the writer (7026519) | 0.27, 0.24, 0.27 s | 0.45, 0.52, 0.29 s | 1.50 to 1.60 | 0.41 to 0.46 s |

In the whole pipeline, one pair of runs: the longest apply fell from 1.32 to 0.27 s, and the orders' p99 from 1.03 to
0.64 s.

The writer still merged by itself after any slow query, since only that leaves no tombstone. But the gain lasts for
one version, and beside a heavy query such a merge took up to 1.8 s. It now does so only while scans end in 40% of the
recent versions. DuckDB also started 32 threads on 12 permitted cores, and now follows the CPU affinity. These two were
not measured separately.

**A wrong answer found on the way.** A merge commits two databases under one lock. A query node began its held
transactions without that lock, so one could start between the commits and see the merged rows twice. The race was
older than this work, which made it far more likely. `tests/serving/test_maintenance.py` reproduces it.

## The bottleneck moved to MongoDB

A commit that MongoDB has acknowledged but does not deliver counts as lag.

| Finding | Change to the test bed |
|---|---|
| Six synchronous writers fell behind whenever the server was slow | Ten writers, and 16 KB pages. The mix of changes and its skew are the same |
| In a checkpoint, the cache reached its dirty limit, and the server answered nothing for 8.6 s | A higher limit, and `--mongodb-history 5`. Only lookups read that history, and this view has none |
| On saturated cores, one `getMore` took up to 2.7 s, with 0.24 s of CPU | `--mongodb-cpus`. On its own four cores, those stalls ended |

Building the documents in processes cut the loading of the sources from about 9 to 3.5 minutes.

## Loading and catching up

The same view's layers, read by a gateway with 8 cores. One run each.

| Change | Load of 54M rows | A backlog of 7.5M source changes |
|---|---|---|
| Before | 20.2 s | 8.0 s |
| A load counts only its incomplete row groups towards a checkpoint. A backlog's next slice is read during the apply | 11.8 s | 7.2 s |
| Batches of exactly one row group | 9.3 s | 5.3 s |

With that backlog's deleted keys in the layers, a load took 21.2 s, half of it in the fold. Folding the next batch
during an insert made that 13.4 s.

The gateway's compaction copied every key again that had changed since its start. It now skips those whose range was
still to be copied. That should lower its peak memory, but was not measured by itself.

## Disk

Garbage was never the cause of the rising directory: objects outside the newest manifest, segments included, were
87 MiB at the median and 401 MiB at most. The causes were:

- The load's inserts, which add 30% to the live rows in 30 minutes.
- The gateway's file. A compaction needs room for two tables, and DuckDB reuses the free blocks but keeps the file's size.
- Dead rows in the layers. Bytes per live row went from 9.3 to 18.2 in 28 minutes, and the first full merge would have
  come after about 47. From 20M dead rows on, it now starts at one for every four live rows instead of two.

## Long runs

| Run | Cores of sources, load and gateway | Orders: p99, maximum | Shipments: p99, maximum | Shipment changes/s |
|---|---|---|---|---|
| a75bb2f, 30 minutes | 12 | 4.2, 7.9 s | 4.1, 8.8 s | 5,600 |
| 16141f8, 28 minutes, 4 pipeline cores, tier changes of 15M rows, MongoDB tuned during the run | 12, saturated | 1.7, 3.0 s | 1.9, 9.3 s | 10,000 |
| e4fac3d, 30 minutes, tier changes of 3M rows | 18, of which MongoDB had 4 | 0.64, 1.4 s | 0.74, 1.7 s | 10,000 |

The 9.3 s is the stall of MongoDB above. In that run a tier change raised the orders' maximum lag by up to 0.7 s, and the
shipments' by up to 2.0 s.

In the last run, the gateway's longest apply was 0.39 s, beside checkpoints and merges of up to 1.4 s. The longest wait
on the lag's path was 1.0 s, to store and register a segment. The merge of all layers took 57 s, and cut them from 16.3
to 11.9 bytes per live row. A count of the rows in every message between workers found no row of the view: at most 183
tier rows in any second, and about 13,500 rate rows for a new card.

## Wrong guesses

- **That the checkpoint's time was its `fsync`.** Removing that gained nothing. It stays off because the file is never
  reopened.
- **That the code alone explained 4.2 s.** With spare cores the old code's p99 was 1.0 s over two minutes. Saturated
  cores multiplied its stalls.
- **That MongoDB needed only a higher dirty limit.** At 60% it still stalled, while it kept five minutes of history.

Left as it is: all roles share one SQLite file on a single machine, and a slow `fsync` queues their writes. One
waited 1.2 s.
