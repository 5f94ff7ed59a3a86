# The writer's load: results, merges, checkpoints and memory

> Superseded in part by [one memory budget](memory-budget.md).

## Problem

[The full-size run](../testing/full-size-run.md) left three gaps. An overload halved a gateway's throughput. With 300 analysts on 40M orders, the first tier change took
5 s. And query nodes passed `memory_limit` by 40%. The first two were profiled on an idle 32-core machine, with py-spy and the nodes' spans.

## Results passed through the writer

With `benchmarks.gateway_load` at 100M rows, applying versions had only 7% of the writer's samples with the interpreter lock. Unpickling results, pickling them again to
move their arrays to the shared heap, and encoding each array for each lookup had about half. Running queries spent as long waiting for the writer as in the kernel.

| Option | Outcome |
|---|---|
| A process for the registry | Not built. Pins and the change log need the writer's versions, and that process would fill its core with the same copying |
| A writable heap for each reader | Not built. A result would end with its reader, or need a second protocol for its lifetime |
| **The writer keeps a result as opaque bytes** | Chosen. Under 64 KiB they are in the message. Otherwise the reader asks for an extent, fills it with `pwrite`, since its mapping is read-only, and then announces it. The writer refuses an extent for an update that another reader has already made |

Without copying, storing is short enough for the event loop, which also saves two handovers of the lock.

One run each, on 16 cores. The second also has the changes below, whose shares were not measured apart. Earlier, three runs had answered 162 to 258 in an overload.

| Offered a second | Answered: before; after | Lag p99, s | Writer's cores | Readers' cores |
|---|---|---|---|---|
| 100 | 98; 99 | 0.60; 0.45 | 0.35; 0.26 | 4.0; 3.9 |
| 350 before, 400 after | 354; 382 | 0.73; 0.67 | 0.72; 0.40 | 13.6; 14.3 |
| 1,600 | 298; 440 | 1.19; 0.57 | 0.87; 0.51 | 12.6; 15.1 |
| 8,000 | ; 444 | ; 0.62 | ; 0.51 | ; 15.1 |
| 350 again | 202; 344 | 1.36; 0.62 | 0.96; 0.56 | 8.5; 13.8 |
| 2,000, last, under the profiler | ; 382 | ; 0.61 | ; 0.57 | ; 14.9 |

**Wrong guess: that the overload caused the fall.** The old code answered fewest at 350 a second, in its last phase. Its cost grew with the results and rollups that had accumulated.
Refusals never involved the writer. Some of that drift remains: in the last phase, 18% of the readers' time went to the edges of rollups by `amount`, which no zone map prunes.

## The first tier change

It is not the tier change. In the profiled run it showed after 1.7 s, and the second after 0.6. The long spans of that run were of two kinds:

| Spans | When | CPU | Change |
|---|---|---|---|
| Captures' batches, steps' writes and commits: 0.9 to 2.5 s, in several processes at once. The writers of orders fell 8 s behind too | Seconds 3, 11.6 to 15.5, 19, 21 and 56. The tier changes at 12.5 | None: they wait for the one disk | A checkpoint syncs each file, and then pauses for as long as that took |
| The gateway's apply: 0.9 to 1.6 s | Seven in a minute | 1.1 to 2.7 s, of the whole process | Merges, the likely cause, run in a thread once a table is large |

The gateway saves its first checkpoint as soon as it has loaded the view. It wrote gigabytes without a sync, until about second 11. The inference is that the dirty pages then
passed the kernel's threshold, at the same second in every run, and that every `fsync` queued behind their writeback. Workers' arenas, the compactor and the sources write to that disk too.

A background merge encodes the rows that were live at its start. A later version swaps the segments, and marks the rows that have been deleted since. Up to eight are pending.
For 12,500 changes on 20M rows of the rich view, the applying thread then takes 28 ms of CPU at the median and 72 ms at most, in 100 versions.

**Neither change has been measured with that command.** The profiling script failed at the start of its load. With 8M orders and 100 analysts on a busy machine, the longest apply took 0.6 s and four sampled versions were exact. The checkpoint takes longer, by twice the disk's time for its files.

## Memory

A scan's limit is a quarter of `memory_limit` divided by half of `threads`, but each reader may run one such scan. With four of each, that is 2.1 GB in each reader, as was seen.
A large scan now reserves its estimate in the node's shared state, and waits while the writer's memory and the readers' would pass the limit. One can always run, and a paused reader's does not count.
The cost is that a full node runs its largest scans one at a time.

At first the waiting scans only polled, which starved them: a reader's next scan reserved the memory within microseconds of its release. Each reader now publishes the time of its oldest waiting request, and later requests wait for it.
With 8.6M rows, a limit of 400 MB and three sessions that repeat a distinct count on one reader, the same 0.25 s query on another reader took 0.25 s, 7.6 s and over 20 s. In FIFO order it takes 0.34, 0.53 and 0.57 s.
The price is up to one poll of 50 ms for each handover, and a scan that would fit waits for an older one that does not.

The cause is inferred from that arithmetic. With 80M rows, four readers and a limit of 5.5 GB, 16 clients' large aggregations took the node to 4.75 GB without the wait and to 4.50 GB with it,
in one run each. So that size did not reproduce the excess. The key index and the readers' caches still have no share of the limit.

## The readers' CPU

`benchmarks.query_mixes --mix fair --rows 100000000` took 34 ms a query on a loaded machine, of which 20 in the kernel. Nothing in the profile was cheap to remove:

| Part | Share |
|---|---|
| Finding top groups | About 30% |
| First scans, whose results are kept | About 16% |
| Building rollups | 10% |
| Loops over all segments while planning | About 4% |

With 32 threads instead of one, the dashboards mix takes 27% more CPU. Its slowest queries group by customer and finish in DuckDB, and take 1 to 3 s at 40M orders, so they alone miss a p99 of 1 s.
Results that read `rate` are still rebuilt after a rate card.
