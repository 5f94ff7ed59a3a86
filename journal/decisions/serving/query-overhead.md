# A query's fixed cost, and heavy users

## Problem

On a view of 10,000 rows, a grouped query took 11 to 16 ms of CPU in commit 420ae71, and 42 to 55 ms with two shards.
With the analysis and the scan planner added, it took 18 and 72 ms. Once scans are fast, this is most of a dashboard
query's cost.

All figures are from a shared 32-core machine at a load of 20 to 100, so they are CPU times unless stated.

## Where it went

The guess was Python, and above all the translation. Thread CPU time of one grouped query said otherwise:

| Part | ms |
|---|---|
| DuckDB binds and runs the final SELECT, on three rows | 3.8 |
| Registering the scan's result with DuckDB, and removing it | 2.1 |
| DuckDB converts the filter's literal | 1.2 |
| DuckDB's BEGIN and ROLLBACK | 1.1 |
| Setting up and running the scan | 2.4 |
| Analysis in PostgreSQL, and translation | 2.1 |
| Reading and encoding the rows | 1.5 |

Any DuckDB statement costs 0.4 ms or more, and half as much again in its pool's threads.

## Options

| Tried | Result |
|---|---|
| `execute` in place of the relational API | 4.7 against 4.8 ms, and it no longer streams |
| A parsed statement, or PREPARE | 3.9 and 4.5 ms |
| Flattening the nested SELECTs | 4.0 ms |
| **Finishing the query in Arrow**, with no DuckDB transaction, and a loop that encodes under 100 rows | A grouped query fell from 18 to 8.3 ms. These three were measured together |
| **The same for fragments and for merging their groups**, with access checks and types cached by shape | With two shards, from 65 to 25 ms |
| **Reading plain literals and parameters in Python** | From 8.3 to about 6 ms |
| **No approximation in doubles for `round(avg(x), 2)`**, which Arrow cannot run | The dashboard query fell from 40 to about 9 ms, with the previous change |

Caching translations across different literals was not built. A literal changes types and folded constants, and the
gain is at most 2 ms. A query that Arrow cannot finish, such as one with a window or HAVING, still pays for DuckDB.
docs/guides/querying.md has the current figures.

## Heavy users

Eight endless queries took every admission slot, so all others waited for their timeout. Now a query gives up its slot
after a second, within limits for each user. Wall times of another user's queries on 2M rows and four pinned cores, which
other processes used too:

| | p95 alone, before and after | p95 beside the eight |
|---|---|---|
| Admission only | 47 and 39 ms | 155 to 165 ms |
| And DuckDB's pool at niceness 10, and a long query's own thread at 15 | 48 and 40 ms | 99 to 103 ms |
| And the changes above, which keep short queries out of DuckDB; three runs | 60 and 38; 37 and 21; 40 and 22 ms | 78 to 95; 50 to 52; 45 to 55 ms |

The two baselines of a run differ by more than half, so the ratio is only known to lie between 1.1 and 2.5. Niceness 19
was not tried: such a thread can be descheduled while it holds the interpreter lock. DuckDB cannot pause a query.

## Many sessions

On a host whose cores the sources saturated, a gateway answered about 10 queries a second and used under one core. Its
threads waited for a core four times as long as they ran, and changed 350 times a query. Arrow and NumPy release the
interpreter lock in nearly every call, and each handover is a wakeup.

The figures are from a gateway in one process with a writer: 10M rows, the rich mix, 300 connections, 44,000 changes/s and
four cores. Each is one run of 400 queries. Runs of one variant differed by up to a quarter, so only pairs that ran one
after the other are compared.

| Tried | CPU ms a query, applying included | Result |
|---|---|---|
| 6 connections instead of 300, in case each thread's allocator cache goes cold | 40.9 to 40.3 | No cause |
| glibc's allocator for Arrow, with two arenas and no trimming | 42.7 to 42.3 | No gain |
| One thread for DuckDB and scans | 42.7 to 37.5 | Not built. A second, single-threaded database for small results would gain about this: a window over 30 rows takes 4.2 ms in one, against 8.2 |
| **A query or a write starts when its predecessor has ended, or has run for 25 ms** | 48.9 to 39.3 | Kept. p95 went from 199 to 135 ms |
| The same at 100 queries a second | 50.7 to 69.4 | Worse. Each of 300 waiters searched the queue five times a second |
| **Waiters poll less often in a long queue**, without and with the time slices | 46.9 and 37.9 | Kept. The gateway then answers about 40 a second |

The profile is flat after that: the interpreter 29%, the operating system 25%, DuckDB 12%, the kernel 12%. A short
aggregate takes 5 to 8 ms, and a lookup of 20 columns 10 to 12. A new shape adds 8 ms of planning.

## The whole gateway

**`benchmarks/serving.py` did not confirm those 39 ms and 40 queries a second.** With the whole pipeline on an otherwise
idle 32-core machine, three runs gave 68 to 83 ms and 16 to 20 queries a second. Among the differences are eight threads a
query instead of four, versions that are read from storage, and caches that warm for only 12 s. On the harness's own
machine the benchmark kept up with 20 queries a second: at 86 ms a query with eight threads and 69 with two, against 91 to
95 for DuckDB, in one run each. With two, the interpreter lock was held about 45% of the time, and its profile was flat.

These are the CPU milliseconds a query on 10M orders, with shuffled keys in parentheses. The first two columns are single
runs on a busy host, so they do not compare cleanly with the third.

| Queries | 0.1.0 | The first version of the store | Now |
|---|---|---|---|
| Fair mix | 232 (307) | 101 (105) | |
| Rich mix | 248 (400) | 87 (87) | 68 to 83 |
| Its windows | 58 (178) | 76 (86) | 66 to 83 |
| Its self-joins | 68 (228) | 108 (110) | 110 to 120 |
| Reports mix, before any tuning for it | 215 (315) | 98 (116) | |
