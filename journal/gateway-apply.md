# Applying versions in the gateway

## Problem

Every version passes through `apply_delta`, 2 to 4 times a second, while analysts query the same table. It must be
quick, and memory and disk must stay bounded for hours.

Unless noted: 10M rows of 10 columns, deltas that replace 20,000 rows (95% recent, 5% uniform), DuckDB 2.0.1 with
4 threads, on a machine shared with other jobs (load 15 to 100 on 32 cores). One run each, so differences under
1.5x are noise.

## Deleting by key

DuckDB has no cheap way to address a row: `rowid` changes at checkpoints. So a delete is a scan, and the aim is a
cheap one. The first table is from a narrower table with uniform keys, median of 5.

| DELETE | Wall ms | CPU ms |
|---|---|---|
| Join on both key columns | 51-57 | 183-200 |
| `(k0, k1) IN (subquery)` | 65 | 217 |
| Join on both, with a filter on the key set | 48 | 175 |
| One key column only, which is not unique | 31 | 86 |
| One key column, with a filter on the key set | 21 | 66 |
| `rowid IN` 20,000 constants, hoping for a direct fetch | 322 | 461 |
| Floor: `sum(k0)` | 10-12 | 35-43 |

DuckDB pushes a prefix range filter into the scan only when the join has one equality and its build side has a
filter. An always-true filter on the keys, with `xor(k1, k1) = 0` for the second column, gets that plan for the
exact key. By itself it took the delete from 176 to 79 CPU ms, and the whole call from 69 to 47 ms (197 to 100 CPU
ms), of which the insert is 12.

Storing `k1`, or both keys, uncompressed gained nothing (93, 95 and 92 CPU ms) and cost 18% to 46% more disk.

A delta of 2.95M rows took 0.98 s and 3.5 CPU-seconds.

The delete still costs about 8 ns per stored row in each row group that a key falls in. Extrapolated, that is 0.8
CPU-seconds per delta at 100M rows with scattered keys. Larger views need fewer, larger deltas, or shards.

## Checkpoints and deleted rows

| Policy | Result |
|---|---|
| No checkpoint | Memory grows by 135 MB per million rows replaced |
| Checkpoint in the writer, each 1M rows, no readers | Stalls of 0.6 to 2.4 s; 10.2M rows stored |
| Checkpoint in another thread, one reader | The writer stalled just as long, up to 3.1 s; up to 15.9M rows stored |
| The same with `max_vacuum_tasks = 0`, no reader | Stalls of 0.5 s; nothing reclaimed |
| Chosen: `max_vacuum_tasks = 4`, a checkpoint per 128 MiB, and a background copy at one third deleted | With a reader: median 58 to 65 ms, worst 0.6 s, through a compaction |

Wrong guess: that a checkpoint in another thread would let writes continue. It holds the table's lock while it writes
that table (DuckDB pull request 25988 describes this). So the checkpoint is kept short, and the long work, the
sorted copy, goes to a second table that takes no such lock. `compaction.py` has the argument for its exactness.

Soak with uniform keys, back-to-back deltas and two readers that checked the row count in every snapshot: over
21M rows replaced, the process stayed between 0.8 and 1.3 GB and the file levelled off near 800 MB (257 MB when
loaded). The worst apply took 1.5 s, on a machine at load 99. That is about 6 minutes of peak traffic; no run of
hours has been made.

## Protecting the writer from queries

300 connections, the gateway and its clients on 4 cores, 3 deltas a second, 12 s:

| Think time | Query slots | Queries/s | Query p50 | Deltas applied | Apply p50, max |
|---|---|---|---|---|---|
| 15 s | 2 | 20 | 55 ms | 37 | 77, 317 ms |
| None | 2 | 33 | 6.5 s | 37 | 123, 433 ms |
| None | 300 | 32 | 6.5 s | 2 | 4.3, 4.8 s |

Wrong guess: that `operator_memory_limit` on readers reserves memory for the writer. It does not cover `list` and
similar state. With a 700 MB limit and 8 clients running such queries, 7 and 8 of about 30 deltas failed. Worse, after
one DELETE ran out of memory, later ones failed with "Conflict on tuple deletion". The server now polls DuckDB's
`ALLOCATOR` memory and cancels the longest-running query at a third of the limit: 0 failures in 59 deltas over two
runs. Polling can still lose a race. The error then ends the process, which reloads its cache.
