# Throughput from the sources to a SQL client

## Problem

Capture, the workers and the memory cap had each been measured alone. The only figure for the whole pipeline was
46,000 changes per CPU-second at a steady 50,000/s, against a target of 100,000 at saturation.

## Method

`benchmarks/pipeline.py` drives `crossfeed run` and a SQL client, and compares the last version with a from-scratch join.
[docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

- No load generator here can saturate the pipeline. So capture is paused while a backlog is written, and the time runs from
  its resumption until the last change is served. That includes about 1 s of lag, which short backlogs feel most.
- PostgreSQL's ceiling is one WAL sender on a copy of the slot, read by a client that pauses and discards the bytes. I first
  used `pg_recvlogical`, and the pipeline "beat the ceiling" twofold: that client wakes for every message, which halves the
  sender's rate. Decoding inside the server, with nothing sent, ran at 1.2M changes/s, so most of the sender's time is sending.
- MongoDB's ceiling is one change stream that returns only resume tokens. Capture reads a backlog with several.

## First timings

Commit 0174c3b, one run, three cases at a time on 8 or 16 cores each.

| Case | Backfill, s | Lag p50, maximum, s | Backlog per CPU-second | Drain, share of `pg_recvlogical` |
|---|---|---|---|---|
| Freight, 14M rows | 14.9 | | 246,000 | 229% |
| Chain, 11M rows | 10.4 | 0.27, 0.43 | 192,000 | 245% |
| Text keys, 2.8M rows | 8.4 | 0.26, 0.36 | 199,000 | 246% |
| One-row transactions, 2.2M rows | 4.2 | 0.20, 0.33 | 214,000 | 223% |
| **53 columns, 1.1M rows** | **21.4** | 0.30, 0.47 | **46,000** | **78%** |
| **20 views of 220,000 rows** | **15.3** | **2.4, 2.8** | **15,000** | **55%** |
| Tiny | 2.8 | 0.12, 0.25 | | |

So I had guessed wrong twice. The fixed cost of a step does not matter at saturation, where steps are large. And the freight
backfill's earlier miss did not recur on idle cores, without proxies: with a machine to
itself, 70M rows took 44 s. The faults were in the two shapes in bold.

## Each change by itself

Each row is commit 3d39722 without and with that one change, in three alternating runs. The runs without it had more
neighbors on the machine, and the first two of them waited for the host's cores, so the last figures compare best.

| Change | Measure | Without | With |
|---|---|---|---|
| No I/O threads in private DuckDB databases | 20 views: backfill, s | 20.1, 17.1, 11.2 | 10.7, 9.7, 8.3 |
| At most 25 versions a second for all views | 20 views: lag p50, s | 3.3, 2.9, 2.1 | 1.1, 1.0, 1.0 |
| The same | Cores, without the gateway | 2.2, 2.2, 3.0 | 1.8, 1.8, 1.4 |
| PostgreSQL chunks of 16 MB of captured values, not 256 MB of table | Wide rows: backfill, s | 21.6, 25.6, 15.0 | 14.2, 12.9, 12.1 |
| The same | Capture's CPU-seconds | 18.8, 13.9, 11.5 | 7.9, 8.2, 7.6 |
| No pandas and no garbage collection during imports | Tiny: first answer, s | 3.4, 3.4, 2.6 | 3.2, 2.3, 2.2 |
| Prefetched, word-wide reads of fields (kernels alone, on busy cores) | ns for a row's 26 integers | 445, 473, 475 | 234, 157, 272 |
| The same | ns for its 13 strings and 13 decimals | 540, 498, 473 | 450, 377, 698 |

**Threads.** DuckDB 2.0 starts four I/O threads per core for each database, even with `threads = 1`. Every replica with
an expression has a database, so 20 views on four workers had 10,000 threads. I noticed because both profilers
failed on the workers. Opening a database fell from 52 to 19 ms, and the planner opens several for each view.

**Pacing.** With 20 views the workers committed each view every 0.4 s, yet the lag was 2.5 s. The gateway has one writer, and
each view reads its delta before it queues for that, so more versions only made longer queues. Options:

| Option | Outcome |
|---|---|
| Fewer ranges for a small view | Not built. It would save up to three quarters of the workers' time, but nothing for large views or in the gateway's writer. |
| Cheaper filters, which take a quarter of such a step | A registered stream, a parsed expression and no optimizer each left a query at 0.7 to 1.1 ms. |
| A longer interval when there are more views | Not built. Idle views would slow a busy one, and all would still start at once. |
| **One token bucket for versions that run steps** | Chosen. It never delays five views, and spreads more over time. The rate is half of what the workers could do; no other was tried. |

**Chunks.** An earlier test of smaller chunks, in capture alone, had found nothing. In a pipeline one chunk filled a whole step, which one
worker then read while three waited. A third of capture's time went to the kernel's zeroing of new pages.

**Imports.** Setting `sys.modules["pandas"] = None` crashed PyArrow, whose compiled import returns that `None`. An import hook works.
