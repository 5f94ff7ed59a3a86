# Throughput from the sources to a SQL client

## Problem

Capture, the workers and the memory cap had each been measured alone. The only figure for the whole pipeline was
46,000 changes per CPU-second at a steady 50,000/s, against a target of 100,000 at saturation.

## Method

`benchmarks/pipeline.py` drives `crossfeed run` and a SQL client, and compares the last version with a from-scratch join.
[docs/benchmarks.md](../../../docs/benchmarks.md) has the current figures.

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

## Backfill at 50M orders

The first comparison with the baseline, df94038, in thousands of rows a second over three alternating runs:

| View | Baseline | 3d39722 |
|---|---|---|
| 50M orders in one PostgreSQL | 1,941 to 3,014 | 3,979 to 4,222 |
| 15M shipments in one MongoDB | 408 to 524 | 497 to 651 |
| Freight, 70M rows, one run | 621 | 1,579 |

It was repeated at 49b4966, which has the product code of e4fac3d. The runs alternated on one data set, and all 12 views were exact.

| View | Measure | Baseline | e4fac3d |
|---|---|---|---|
| Orders | Seconds | 39.6, 25.7, 26.5 | 19.9, 16.9, 18.3 |
| Orders | CPU-seconds of all roles | 180, 116, 111 | 100, 76, 75 |
| Shipments | Seconds | 39.4, 27.9, 25.8 | 23.7, 20.7, 21.9 |
| Shipments | CPU-seconds of all roles | 94, 66, 59 | 55, 49, 53 |

Pair by pair, orders are 1.5 to 2.0 times as fast as in the baseline, and shipments 1.2 to 1.7 times. Orders were about a third slower
than in the first comparison, in the baseline too. The probable cause is the host: the virtual cores waited 1,700 s for it, beside
4,500 CPU-seconds of work. The freight view came last, and the benchmark's timeout of 880 s expired before it had a result.

## Misses at commit e4fac3d

The profiles are from earlier commits, on busy cores.

| Target | Result | What the profile shows |
|---|---|---|
| 100,000 changes per CPU-second | Wide rows: 31,000 to 55,000 | A change has about ten times the bytes. Compression is 25% of capture's samples and 29% of a worker's, which stores each row in the mirror and in the view. A third of a worker's time is in the kernel. The compactor added 1.6 to 6.5 of 9 to 16 CPU-seconds. |
| The same | 20 views: 26,000 to 38,000 | Each view resolves and stores every change for itself. For one view that is 520,000 to 750,000. |
| 80% of the source's ceiling | Wide rows: 44% to 69%, where the baseline had 75% to 82% | The gateway took 13 to 17 CPU-seconds against 9 to 10. Checkpoints are its largest item, and in a backfill FSST compression of strings is. Commit 3d39722 drained 71,000 to 99,000 changes/s and this one 40,000 to 64,000, but with a longer steady load before. I did not bisect it. |
| The same | 20 views: 45% to 52% | The workers and the gateway's one writer apply 1.3M to 2.1M view changes a second. |
| The same | Freight orders: 73% in one run, 125% and 134% in the others | Not profiled. All roles used about 40% more CPU time in that run than in the one before, which suggests its neighbors. At 50M orders, alone, 3d39722 drained 196,000/s at 273,000 per CPU-second. |
| 50 B of memory a source row | One run in three had a worker killed | Its backfill took 14 s longer, so it probably died there. In another run the workers' anonymous memory reached 2.4 GB in backfill, dirty pages reached 1.6 GB, and the steady load needed 1.0 GB. |

For the last one, two remedies are untried: counting a replicated table's chunk once for each range when a step is sized, and
trimming the allocator after every large step instead of every 10 s.

One Valkey with 1M keys takes 7.5 to 10.7 s to its first served version, against 17 to 22 s in the baseline. Its scan is still
the longest part of the freight backfill. At a steady 50,000 changes/s the pipeline does 54,000 to 73,000 changes per CPU-second,
and a small step's profile is as flat as before, with 46% of it in the interpreter.

## Under a memory cap

Four workers in a control group of 3.5 GB, on 50M orders with uniformly random updates. All three views were exact. The
baseline was not run.

| Commit | Backfill | Lag: p50, p99, maximum |
|---|---|---|
| 99c49d6, with 45 s of load | 57 s | 2.2, 9.5, 10.0 s |
| e4fac3d | 55 s | 0.6, 2.7, 3.2 s |
| e4fac3d | 69 s | Not valid: the kernel killed a worker for lack of memory, and it restarted outside the group |
