# The exchange between workers

> Superseded in part by [The fixed cost of a step in the workers](fixed-cost-of-a-step.md).

## Problem

Every range sent a message to every other in each round, with one table per mirror and source shard, and then
resolved each shard's changes in a call of its own. So a worker's fixed cost per version grew with ranges
plus shards. A standby also read one object from every range that had a change to a replicated table.

## Options

| Option | Outcome |
|---|---|
| Drop the empty messages and the acknowledgements | By reasoning, at most half of the messages: under load hardly any is empty, since a hash spreads every batch. Without acknowledgements, a broken link between two workers would hang the step. Not built. |
| Relay serialized messages in two hops | Fewer messages, but as many tables, and a table costs more than a message in Python. Not built. |
| **Two hops that concatenate and split tables, with the shard as a column** | Chosen. Messages and tables both fall to about twice the square root of the ranges, and one call resolves all shards. |

Rows cross the network twice, so up to 12 ranges form one group and use one hop. That threshold is a guess.

One range, which changes with each step, now stores a replicated relation's whole delta. Storing a copy with
every range would have made ranges self-contained, but a change of their number would then have to remove
duplicates.

## Measurements

Worker processes on 10 cores of one machine, 8 source shards, 5,000 changes/s, a version a second. One run
each, and the machine was busier for the later ones, so only the counts are precise.

| Workers | 8 | 32 | 96 |
|---|---|---|---|
| Messages of a worker in a round, computed | 7, then 7 | 31, then 10 | 95, then 18 |
| Most connections of a worker | 25, then 22 | 78, then 28 | 252, then 47 |
| Object reads in a version | 72, then 38 | 348, then 134 | 3,285, then 339 |
| Cores of all workers | 0.74, then 0.67 | 4.1, then 2.7 | saturated |
| Versions in the run | 32, then 32 | 32, then 32 | 9, then 21 |

The connections fell through the two hops alone, and the reads mostly through the replicated delta. The gain in
CPU was not measured for each change. With 340 ranges and 403 shards, four workers to a core, a version took 2.0 s.

On separate machines, throughput per worker fell to 62% from 4 to 16 workers, and to 52% at 64, against a goal of
70%. Most of the loss comes where the second hop begins, but a version also waits for the slowest of more machines,
and the two were not separated.

I guessed that one hop would be cheaper for large steps. A script that played the coordinator repeated one step of
63,000 changes a worker, alternating the variants, eight times each. The machine was overloaded, so only CPU time
counts. These are milliseconds of the median worker:

| Workers | Two hops above 12 | One hop for the changes, two for the join's rows | Always one hop |
|---|---|---|---|
| 4 | 70, and 82 in another run | | |
| 16 | 89, and 76 | 74, and 82 | 81, and 75 |
| 64 | 104 | 102 | 116 |

At 64 workers, 63 messages cost as much as moving the rows again, and at 16 the difference is within the noise. So
`_MAX_DIRECT_RANGE_COUNT` stays at 12. With 4 workers on a quieter machine, a version of 109 ms had 9 ms of segment
reads, 54 of computing, 14 of exchange, 14 for the layer's write and 8 for the manifest's.

CPU time alone thus allows 67% to 79% at 64 workers. On separate machines a version took 0.63 s against 0.33 s, and
the rest of that is presumably the wait for the slowest machine at each hop, and for the slowest write. A run that
was to show this failed on a fault in my set-up. The goal is missed by 18 points.

Small steps now use a third route, through relays (versions.md).

One range still reads all of a shard's changes in a step, and a failed worker still costs the whole attempt.
Losing 17 of 340 workers cost one retry, and did not raise the maximum lag, so partial retries were not built.
