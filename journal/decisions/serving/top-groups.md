# The first groups of very many

## Problem

A sixth of the fair mix's aggregates group by customer, often with a second key, and keep the first 100 groups. At full size those are
1 million to 500 million groups. Every shard computed and sent all of its own, and [one such query](../testing/where-the-time-goes.md) gathered 8 GB and ended a gateway.
On one node they cost 14 to 110 ns a row, and [no result was small enough to maintain](maintained-results.md).

The limit is one pass over the keys and the argument, about 1 ns a row, and a gather of a few hundred groups.

## Options

| Option | Why not |
|---|---|
| Repartition the partial groups among the query nodes | Exact for everything, but it moves every group, of which customer and day have hundreds of millions. Nodes would need connections to each other. It spreads the cost and removes none |
| The three-phase threshold algorithm (TPUT) on each shard's exact groups | It bounds the gather, but each shard still computes all groups, which is most of the time |
| A majority sketch or SpaceSaving in the scan | One pass gives candidates and a bound. But it needs a new instruction with a state that no delta can subtract, so repeats would scan again |
| Bound a group by its customer's total | Under Zipf's law, 3,300 customers exceed the best day of the first. That leaves 7.6M groups |
| **Exact candidates, and a cheap bound on all other groups** | Chosen |

## The search

`planning/group_search.py` runs it, on a gateway or for one node's own rows.

1. Shards guess candidates, as 61-bit hashes of the keys' values. A hash is the same on every shard, whatever its dictionaries are.
2. The query's own scan runs with a filter on those hashes. So every aggregate works, also distinct counts and percentiles.
3. The last required candidate is a threshold. Each shard lists its other groups that may reach it. If there is none, the result is proven.

| First sort key | Bound on a group that is no candidate | Cost |
|---|---|---|
| `count`, `sum`, `count(DISTINCT)`, descending | Its bucket in a sketch of 16,384 sums of positive weights. A group that reaches T has T/S on one of S shards | One grouped scan |
| `min`, `max`, `avg`, percentiles, group keys | Its best row, with the following sort keys as further digits, so that ties of millions of groups are cut too | A few blocks, by the zone maps |
| `percentile_cont` of large groups | The number of its values that reach T | Two counts for every group are gathered, instead of every value |

A collision of hashes only adds a group. The kernel must compile all aggregates, so that no error in another group is missed.

Any candidates give the right answer. So the gateway's writer keeps those of each query, and a repeat sends the same two scans. Both are
ordinary requests with few groups, which the nodes maintain. Keeping them in each reader would have built each result once for each reader.
A reader asks the writer only for a request that it has seen refused, since the writer is the busiest process.

Whether a scan has many groups is known only on the nodes. The plain request carries a limit, and a node that would exceed it refuses at once.
A first round of guesses for every query would have added a round trip to the two thirds that have few groups.

## Measurements

Two shards of 10M rows, one thread, without maintained results or kept candidates. The machine lost 25 to 70% of its CPU to other guests, so a
plain sum took 2.9 ns a row. The search ran three times, and the scan of all groups once. That already includes the ranking on the gateway described below.

| Top 100 by customer and | All groups: CPU s, MB gathered | Search: CPU s, MB gathered |
|---|---|---|
| Status, by `sum` | 5.3, 136 | 0.38 to 0.65, 0.03 |
| Day, by `count` | 4.2, 149 | 0.50 to 0.54, 0.04 |
| Day, by `avg` | 19.1, 266 | 0.21 to 0.24, 0.04 |
| City, by `max` | 3.9, 144 | 0.24 to 0.28, 0.04 |

Of 45 dashboards with a limit, under changes, 34 scanned no rows at their fifth run, and 3 of the others use no search.

The search takes 10 to 25 ns a row here, which is three to eight plain sums. It reads the rows twice, or four times if the guess misses a group.

| Change | Gain by itself |
|---|---|
| A membership test without a loop for each row | Not timed apart. The loop took 2.5 ns a row, as much as all the rest of a scan |
| The sketch masks the candidates' rows instead of compacting, and keeps the hash | Two instructions of about 12. I forgot that a later compaction invalidates registers, and the differential test found the wrong groups |
| A gateway ranks partial groups in NumPy before DuckDB or Arrow finishes the query | Applies whenever the search does not. Exact averages are then computed for about 100 groups |

## What remains

- **Averages of large groups, and nearly equal sums, have no useful bound.** A customer with 2,000 rows has a best row near the maximum and an average near the
  mean. Those queries gather all partial groups, and the failure is remembered for five minutes. With 7M groups on 7 shards, that is 1.9 GB and DuckDB's merge.
  Only a repartition would help.
- A bound by rows is not maintained. It is cheap only if the argument is a stored column, so `min(rate)` reads all rows at each repeat.
- New rows keep displacing the candidates for `max(created_at)`, so its scan never repeats.
- DuckDB's dialect, `HAVING` and sort keys such as `round(avg(x), 2)` use only the older estimate in `top_groups.py`, which parses SQL.

## Wrong guesses

- That thresholds prove nothing for averages and medians, as [an earlier entry](large-aggregates.md) says. They do wherever many groups have one row.
- That a lookup by key could ask one shard. The rows of a [hot key](../engine/hot-keys.md) are spread over all partitions, and a stored view does not record its
  partition key. Instead a shard counts its matches first, and compiles no column if it has none.
