# What the views of a group share in a step

> Superseded in part by [The fixed cost of a step in the workers](fixed-cost-of-a-step.md).

## Problem

With [shared mirrors](groups-fill-in-place.md) alone, twenty views took about 16 µs of CPU for a change and 8 times the state of one. The targets are 6 µs and 3 times.

An estimate of the limit: about 12 overlapped cache misses at 10 ns for the mirrors and joins, 1 ns for each of 200 values that the views read, and 0.3 µs to compress their output. That is 0.6 µs.

## A lower view's delta

| Option | Outcome |
|---|---|
| Store the lower view as a stage, which the upper ones read | A stored row for each of its rows, and its dimensions could not be bound late. Rejected on paper |
| Pass its delta on without storing it | Enough for a filter or an aggregate, but a join above it needs its old rows. Rejected on paper |
| Inline it, and share whatever is equal (chosen) | Equal aggregates are one stage already. Equal *prefixes* of joins now find their tuples once in a step. This also covers views that repeat a join without naming a lower view |

An upper view still evaluates the lower one's filter again, and is planned with all of its SQL.

## What each part gains

`benchmarks/groups.py changes twenty 500000`, with the test bed's mix of changes in steps of 200,000. Separate runs differed by 30% on the overloaded machine, so all variants ran in one process and took turns at each step. One run.

| Without | CPU µs for a change | Stored rows | Layer bytes for a change |
|---|---|---|---|
| Nothing | 4.32 | 1.5M | 49 |
| [Streamed aggregates and stable filters](streamed-aggregates.md) | 7.63 | 8.7M | 96 |
| Shared searches | 7.42 | | |
| The cache of columns, which also reads all needed columns in one pass | 8.06 | | |
| Stages that have the columns of several views | 6.51 | 2.8M | 54 |
| NumPy for simple expressions | 5.10 | | |
| Dropping updates that change no column | 4.12 | | 57 |

In steps of 2,000 changes, a step of the twenty views takes 154 ms, 251 ms without NumPy and 181 ms without shared searches. A DuckDB query cost 2.1 ms for 2,000 rows, and `SELECT 1` alone 0.55 ms, so
no way of calling it would do. The NumPy evaluator takes DuckDB's bound tree, and gives up on any value that might overflow or round, so it has no semantics of its own to get wrong at the edges.

| Against cdfe9558, alternating | Before | After |
|---|---|---|
| Twenty views, 1M orders: µs; state | 15.7, 15.4; 856 MB | 5.9; 239 MB |
| Twenty views that were not profiled, 1M orders: µs; state | 15.7; 830 MB | 6.1, 5.0; 390 MB |
| The freight view, 1M orders: µs; state. Before its last changes | 1.16, 1.27, 1.22; 109 MB | 1.18, 1.36, 1.31; 109 MB |
| The freight view in steps of 2,000 changes: ms a step | 13.3 | 14.8 |

At 10M orders, the twenty views took 7.5 µs and 2,681 MB, and the freight view 1.9 µs and 1,267 MB. The files include space that is reserved and unused. None of this has sockets or segment reads, and
the benchmark does not check its results: the differential tests do.

## Wrong guesses

- **That dropping unchanged updates saves CPU.** It costs 5% to 10%, and saves 15% of the bytes, with the readers' work on them. Below an aggregate it gained nothing, since a pair is added up as fast as it is compared, so it is off there.
- **That every stage should have all views' columns.** A change to a further column of a replicated table would then visit all of that row's facts for every view. Only partitioned stages are widened.

## What stands in the way

The profile is flat. Mirrors take 15%, searches 15%, aggregates 20%, comparing updates 20% before it was dropped below aggregates, and compression 9%. Each is a sequence of NumPy and Arrow calls that write
whole columns. Coming near the limit needs one fused kernel for a stage. The fixed 7 ms for each view and step is Python, and 200 views would need 1.5 s for a step on every worker. Workers
could divide small steps by view instead of by partition only if each had all rows, so the remedy is fewer calls.
