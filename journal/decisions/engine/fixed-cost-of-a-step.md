# The fixed cost of a step in the workers

> Superseded in part by [What layered views repeat](layered-views.md).

## Problem

[At full size](../testing/where-the-time-goes.md), a step of 12,000 changes on 128 workers took 0.24 s against a limit of 0.025 s, and a worker waited for others for 0.135 s of it.
In a group each view added 7 ms to every step, so 200 views could not meet a lag of 2 s. The backfill's join left its hosts 27% busy, and sending took another 18%.

All figures below are CPU time on a machine whose load average was 40 to 400 on 32 cores, which about doubles them. Old and new code alternated three times. **Nothing here has run on a cluster.**

## Relays forward bytes

A relay decoded, concatenated, split and encoded every table in each of three hops. That is about 46 encodings for each table and round, while all other ranges wait for it.

| Option | Outcome |
|---|---|
| Senders encode one Arrow stream for each owner, and relays forward those | 90 rows for 128 owners are 90 streams. Rejected on paper |
| Relays send all rows to all members | 720 kB for each worker and round. Rejected on paper |
| A row format, with a tag for each cell | Decoding a cell would depend on the one before. Rejected on paper |
| Runs of one table and owner, by column, each in the width that it needs (chosen) | One kernel splits all tables at once, so the event loop runs the hops, without the replica's thread |

One round without sockets, for five columns of the orders:

| | Arrow streams | Packed runs |
|---|---|---|
| A relay among 128 ranges, with 3 tables of 90 rows from each, ms | 10.5, 11.5, 14.9 | 0.8, 0.9, 0.8 |
| The same with 20 tables | 89, 93, 93 | 4.6, 3.9, 6.0 |
| Any other range, with 20 tables | 3.6, 3.5, 3.2 | 4.0, 4.0, 4.0 |
| 300,000 rows from each of 16 ranges, in two hops, ms | 173, 140, 167 | 50, 57, 45 |
| Their bytes on the network for a row | 80 | 34 |

With three workers, which need one hop, `benchmarks/workers.py` is unchanged: 6.3 to 6.6 CPU-seconds for the backfill before and 6.1 to 6.6 after, and 5.1 to 5.6 against 4.9 to 5.6 for the changes.
A single range packs nothing. A relay's members no longer ask for an acknowledgement, since its answer is one.

## Standbys pause for steps

A standby held the worker's compute lock while it applied layers. A hundred of them do so each second, so nearly every hop of a step met one. Steps now never wait for a standby, which
instead pauses between relations while a step computes. This follows from reading the code, and **its gain was not measured**. The pauses end after 0.25 s, so that a standby keeps up with a backfill.

## The cost of a view

Median milliseconds of a step, in one dataflow with encoded layers:

| Views | Changes | Before | After |
|---|---|---|---|
| The freight view | 90 | 13.0, 12.9, 14.7 | 9.4, 8.3, 10.0 |
| `twenty` of `benchmarks/group_views.py` | 500 | 175, 142, 126 | 108, 110, 136 |
| `held-out`, from which `upper`, `LIKE`, `floor`, `round` and `year` were taken | 500 | 194, 177, 164 | 122, 133, 123 |
| The 200 layered views of `benchmarks/group_lag.py` | 5,000 | 3,083, 3,644, 3,253 | 1,360, 1,248, 1,338 |
| `twenty` at 1M orders, in µs for a change | 100,000 | 6.9, 6.7, 7.4 | 6.6, 6.7, 5.6 |

| Change | Its share of a step, from profiles before and after |
|---|---|
| NumPy evaluates `IS NOT TRUE` and `%`. Every filter with two conjuncts has the first, and so had always gone to DuckDB | 50% to 0 for the 200 views: 2,677 to 1,179 ms by itself |
| NumPy evaluates the expressions around a sum of doubles | 9% to 1% for `twenty` |
| The size of the shared searches is a running total | 20% of the 200 views' workers, in a profile of the pipeline |
| An aggregate's deleted and added rows are evaluated together, and equal expressions over the same arrays once | Streamed stages went from 23% to 17% |
| A stage without a changed input returns at once | Not measured alone |
| Views share the comparison of an updated column | None: 8.6% before and after |
| A fixed-width column is decoded at its first use | None that could be seen: 13% for all reads before and after |

## Overlapping steps

Reading, collapsing and routing changes needs no stored row. So `StageInputs` does that for later steps in another thread, and `FlushWrites` lets a step's last object be written during the next step.
The alternative was to queue whole steps in the worker. But a step's row ids and hot keys come from its predecessor's results in all ranges, and both would have needed new rules.

## Wrong guesses

- **That a few calls dominate.** Apart from DuckDB the profile is flat. A call costs 1 to 10 µs in a loop, two or three times that among other code, and a view makes about a thousand.
- **That page faults matter.** A step of 20 views has 30. Raising glibc's thresholds changed nothing.
- **That the held-out views waste state.** They have 3.6 times that of the freight view, but 86 of their 115 MB are the mirror of the orders, from which they read twelve columns instead of three. Its `note` alone is 87 bytes.

## What stands in the way

A view still costs 5 to 6 ms in each step on that machine, and large steps gained about 5% in two quieter pairs of runs. At 10M orders, one run of `twenty` took 6.9 µs for a change, against a target of 6. Reading records is 18% of a large step, index probes 8%, and compression 10%, and no single call site has over 3%.
Fusing hashing, comparing and decoding into kernels over all columns would save about a tenth. A large factor needs one compiled loop for each stage, or a lower view's delta in place of its inlined joins.
A DuckDB query still costs 1 to 2 ms for each view that has an interval, `substring`, `concat`, `hash` or `TRY`.
