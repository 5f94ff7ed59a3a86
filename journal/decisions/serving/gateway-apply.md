# Applying versions in the gateway

> Superseded by [The serving store](serving-store.md).

## Problem

Every version passes through `apply_delta`, 2 to 4 times a second, while analysts query the same table. It must be
quick, and memory and disk must stay bounded for hours.

Unless noted: 10M rows of 10 columns, deltas that replace 20,000 rows (95% recent, 5% uniform), DuckDB 2.0.1 with
4 threads, on a machine shared with other jobs (load 15 to 100 on 32 cores). One run each, so differences under
1.5x are noise. The writer's stalls below were later removed; see [tail-latency.md](../cluster/tail-latency.md).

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
CPU-seconds per delta at 100M rows with scattered keys. "Pending changes" below removes that cost from most
versions.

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

## Pending changes

From here on, figures are from `python -m tests.serving.measure`: a real gateway, 50M rows of 12 stored columns,
five versions a second that replace 50,000 rows a second (90% recent, 10% uniform), and final totals checked against
NumPy. Gateway, generator and clients shared 10 cores of a busy 32-core machine. Each is one run of 20 to 60 s. Lag
counts from when a version was due, and includes up to 0.1 s of polling.

Roofline per change: compressing a row takes 0.45 µs, and compaction copies two live rows per dead one, so 1.4 µs.
Reading the layer and inserting take about 1.5 µs. The delete's scan, at 8 ns for each of 50M rows, added 40 µs.

| Way to avoid the scan | Result |
|---|---|
| Delete by `rowid` | Still a scan: 185 to 216 CPU ms for 10,000 keys in 30M rows, as by key |
| An ART index | 19 µs a key, and 8 B of memory a row |
| A bit mask that queries test | 9 ns a row in every scan, and it needs a key-to-row index. Not built |
| Tombstones and recent rows in side tables, merged in one scan | 16 to 24 ns a row in scans until the merge. Chosen |

One scan through tombstones costs more than two merges, so no fixed interval is right. A merge is due when 3% of
the elapsed time, plus twice the time that queries took, covers its last duration. With no scans it runs every few
seconds. With many it runs in every version, at the old cost: that case still follows the table.

| 50M rows | Cores | Lag p50, p99, max | Q1 p50, p95 |
|---|---|---|---|
| No analysts, before | 2.57 | 0.23, 0.59, 0.86 s | |
| No analysts, pending changes | 0.59 | 0.14, 0.55, 0.63 s | |
| 30 analysts, a 3M-row tier change and a new rate card, before | 4.04 | 0.22, 1.12, 1.32 s | 0.12, 0.63 s |
| The same, pending changes | 3.52 and 3.22 | 0.17, 0.96, 1.21 s | 0.31, 0.83 s |
| The same, and a merge before any query whose shape had been slow | 3.35 | 0.20, 1.58, 2.11 s | 0.33, 0.92 s |

So an occasional full scan pays for the saving. The last row (commit 48dfeca) also took Q3 from 0.06 to 0.28 s, and
was removed. Starting and loading 50M rows takes 17 to 21 s and about 57 CPU-seconds.

Wrong guesses:

- **DDL is as cheap as DML.** After any DDL, DuckDB refuses to checkpoint that database until every older transaction
  has ended, and a query node always has one. So the view and the side tables are in the in-memory database, and a
  lock makes the two commits atomic. A compaction is still DDL: a transaction that stays open across it postpones
  checkpoints until it ends.
- **`unregister` frees a batch.** The transaction keeps it. Replacing 15M rows in one version took 2,452 MB under a
  600 MB limit. With the rows detached from the registered object it takes 693 MB, and 721 MB for 5M rows.

## Overlays

CPU ms on 10M rows, best of 3:

| Form | Group by tier | `sum(rate * amount)`, 200 new rates |
|---|---|---|
| Flat | 69 to 81 | 28 to 35 |
| Left join (100 tiers) | 244 | 215 |
| `CASE` with 1, 3, 8 entries | 103, 150, 198 | |
| A constant list, indexed by reference | | 88 to 127 |
| Inner perfect hash join | | 62 to 92, but it stays in queries that use no rate |
| Inner join on `reference & mask`, hoping for that plan | 432 | 196 |
| Anti join, then `UNION ALL` of an inner join | 193, and it stays too | |

`CASE` and the list are used where they fit. More than 8 scattered entries still need the left join, until they are
folded. Folding copies the table, about 25 CPU-seconds at 50M rows, and used to start at once. It is now due by the
same rule as a merge, with 1% of the elapsed time and half of the queries' time.

## One heavy query

DuckDB's pool stays with the query that has it, so every other statement, the writer's included, gets only its
calling thread. 20M rows, 300 analysts, and one client that hashes long strings without pause:

| | Lag p50, p99 | Q4 p50 |
|---|---|---|
| Before, two runs | 5.4, 7.9 s and 6.8, 11.6 s | 3.0 and 4.0 s |
| `scheduler_process_partial` | 4.4, 7.4 s | 3.1 s |
| The pool at niceness 5 (chosen) | 2.1, 4.8 s | 1.9 s |

That is still a large slowdown. Without the heavy query, 300 analysts on 50M rows at 40,000 changes a second took 8.7
cores, with a p95 of 1.1 to 1.4 s for the four queries and a p99 lag of 1.9 s.
