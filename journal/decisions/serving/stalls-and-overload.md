# Stalls after a start, and overload

> Superseded in part by [the writer's load](writer-load.md).

## Problem

With 40M orders and 300 analysts, p99 was 5.1 s for queries and 6.1 s for lag, while 23 of 32 cores were idle. At five times its capacity, a gateway
answered 60% of its peak. The causes below were found by sampling the stacks of the writer and of readers with py-spy, at 5 to 20M rows.
**The machine's load average was 30 to 500, and its host took 25 to 70% of the CPU, so no change was timed by itself, and neither target is shown to be met.**

## Stalls

| Finding | Change |
|---|---|
| Readers started when clients connected. 300 at once start 31 of them, and a session waits up to 4 s for one | A node starts one reader for each 64 MiB of rows, one at a time, while it loads |
| The third lookup of a column built its indexes in all segments, on all cores, and every such lookup waited: 6 CPU-s at 286M rows | One thread builds them. A lookup scans the other segments meanwhile, which takes a twentieth as long |
| The watchdog ran two DuckDB queries every 50 ms in each busy reader's event loop. That was a third of the loop's samples, and updates waited behind it | It asks only once the readers' memory is half of the limit that it guards |
| `IS NULL` on an ObjectId turned every id into text, in the writer | The packed array's positions give the flags |
| A version merged up to 8 rows for each change, in one thread. A late version is larger, so it merged more: one took 2.7 CPU-s, against 0.04 before the load | The factor is 3, where steady changes need 2.5, and four threads read the columns |
| A tier change of 750,000 rows went into the change log with 15 columns, and all maintained queries waited | A term has at most 2 to 6M cells |
| Every reader decoded every version of every view | A reader without queries merges the updates, and decodes them every 2 s |

A cold reader was a wrong guess. Its first query costs 0.12 CPU-s more, and the second almost nothing, so no warm-up was added.

On a saturated machine the writer got a quarter of the time that it asked for, in every version. Its other threads are then preempted while they hold
the interpreter lock. Moving the log and the index builds to another process would end that, and was not tried.

## Overload

`benchmarks.gateway_load --rows 20000000 --cores 3` answered 151 queries a second of 150, and 70 of 1,500. Each reader had about one query running and 70 waiting.

| Finding | Change |
|---|---|
| Slots went to the oldest waiter of any reader. So a free slot waited for another reader's poll, and some readers held several while others had none | Among a user's waiters, the reader that runs the fewest goes first. That is usually the one whose query has just ended |
| The first waiter searched the whole queue every 5 ms, with the interpreter lock | It considers four waiters of each user, and polls every 50 ms while its reader runs a query |
| A refused query had been analyzed and planned, behind a lock at which others queued | Under overload, a query that names a view waits for its slot first |
| A query kept its time slice while it waited for the writer, and waited for its result to be stored | The slice ends at the call, and a store is not awaited |

Refusing at once was rejected. Clients with one query outstanding would then send five times as many, and the wait of 1 s bounds refusals by the number of connections.

Later runs on two shared cores still fell, from 47 to 30 answers a second, but there 220 refusals a second take a large part of one core, and the gateway got only 1.4 cores.
That cost does not grow with the cores, so the command must be run with 16 idle ones.

One run each with all changes, and then before them, on three cores of which the gateway got about two. The machine's other load decided more than the code:

| Offered a second | Answered: after; before | Refusal p99, s | Lag p99, s | Writer's cores |
|---|---|---|---|---|
| 100, first run | 94; 100 | | 1.0; 0.6 | 0.36; 0.28 |
| 100 | 53; 81 | 3.4; none | 2.0; 0.7 | 0.39; 0.26 |
| 250 | 54; 54 | 1.1; 4.4 | 1.1; 1.0 | 0.39; 0.27 |
| 1,250 | 44; 38 | 1.7; 1.4 | 2.7; 1.3 | 0.45; 0.29 |

So no gain in throughput is shown. The writer's further 0.1 cores are probably the change log, which this workload of new literals hardly reads.

## The writer's interpreter

On an idle machine, with 40M rows and 16 cores, these changes then left the writer at 0.9 to 1.0 cores instead of 0.3, and the readers at 6 to 8. It answered 237 to 333 queries of 400,
and 206 of 2,000. The issue's command had a p99 of 2.4 s for queries and 5.1 s for lag, whose median was 1.6 s. So the writer had become the limit. Results were now kept from 500,000 rows,
and top groups added a call for their hints. Each call passed from the event loop to a thread and back, and each handover competes with the thread that applies versions.

| Change | Effect |
|---|---|
| Lookups of results and hints run in the event loop | No handover |
| A scan of under 2M rows asks the writer only once its reader has seen it, or its rollup, before | No call for most small scans with new literals |
| Released keys go to their thread four times a second, and not with each reader's report | |

With 12 readers, 20M rows and 200 offered a second, the writer then used 0.32 cores for 174 answers, against 0.42 for 145. Those are single runs on a loaded machine.
Of its samples with the interpreter lock, applying had 36%, the event loop 32% and the change log 16%. The registry and the log belong in a process of their own.

## Memory

| Finding | Change |
|---|---|
| The test bed's customers include sparse unmatched ids, so slots did not equal their keys, and took 4 of 31.9 bytes a row | From 4M rows, at each doubling, slots are renumbered to their keys if that at most quadruples them |
| A query node with 2.5M rows and 500,000 tiers held 103 MB after its load, and 180 to 260 MB under changes. It keeps 40 versions, and each new or deleted tier copied 4 bytes a tier for the join key's codes | A join column that the view does not read has no codes. Up to 64 copies are recycled, since 16 were never free |

So the known "five times the rows" was a fixed amount for each dimension, about 200 MB at 1M tiers, and no multiple of the rows.

25 bytes a row is still missed: 27.9 in segments and 7.1 in the key index. `amount` and the customer would fit 3 bytes but have no vector loads at that width, and
the shipment's hidden key, carrier and city take 8 bytes also in the 70% of rows without one.
