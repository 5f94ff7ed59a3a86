# Distinct counts, quantiles and very many groups

> Superseded in part by [The first groups of very many](top-groups.md) and [What query nodes send](gathering.md).

## Problem

Sums scaled to a shard of 500M rows, but a quarter of the fair mix did not.

- A distinct count or a median sorted every row on one thread. At 4 to 8 bytes a row, that exceeds a query's memory from
  about 200M rows on, and DuckDB then read the rows as a stream.
- A top 100 by customer decoded a million groups, and computed an exact average for each as text: 829 ms on 10M rows.
- A top 100 by customer and day has half as many groups as rows.
- An only shard sent all those groups to the gateway. Several shards sent every distinct pair, and every row of a median.

## On one node

Figures are CPU time on four cores of a busy host, one run each.

| Decision | Other options | Gain |
|---|---|---|
| Distinct words are bits in one bitmap that all threads share. A block first finds the bits that are missing, and sets only those atomically | A byte for each value, as before, needs a second scan. A bitmap in each state needs one for each thread, and new pages cost 3 to 20 µs here | 383 to 228 ms by tier, and 530 to 280 ms for two counts by two keys, on 30M rows. The kernel's other changes are included |
| A quantile takes a histogram with the groups' states, and a second pass sorts only the required bins. A sample sets the bins' range | Bounds from a sample need one pass, but a retry when values correlate with time. Bins over the column's whole range put skewed values, and any doubles, in one bin | 13 ns a row for a median by two keys, against 7 for a sum. The old method was not timed at this size |
| Interpolation is done in NumPy, so that Arrow can finish the query | SQL over a struct of neighbours | The percentile family on 10M rows: 28 to 10 ms |
| Sort keys are estimated in doubles with an error bound, and groups that cannot be among the first are dropped | Pushing the limit in the planner would cover plain aggregates, but no quotient or rounding | The 829 ms query takes 184 ms |
| Very many groups are aggregated in ranges of one key. A clustered key's ranges read only their blocks | Radix partitioning needs 16 bytes a row. Ranges of a hash read every block each time | See below |

Top 100 of all 30M rows, with 400 MB for states, in ns a row:

| Keys | Sum | Distinct carriers | Median |
|---|---|---|---|
| Customer and day | 69 | 46 | 71 |
| Customer and month | 14 | 35 | 56 |
| Carrier and customer | 70 | 70 | 110 |
| Customer and status | 28 | 30 | 66 |
| City and day | 7 | 8 | 14 |

## Across shards

An only shard now runs the whole query, so its limit applies before the network, and the gateway plans nothing.

With several, each returns a *summary* of a group. For a distinct count it is the bitmap's words that are not zero.
Roaring bitmaps would be smaller for sparse sets, but cost a Python call for each group. For a quantile the options were:

| Option | Why not |
|---|---|
| Each distinct value with its count | A million amounts in each group and shard |
| Histograms, and then the values of the required bins | Two rounds, and a table of bins in the second request |
| A sketch | Not exact |
| The values within 3√n ranks of the shard's own quantile | Chosen. One round. The merge proves its result, and otherwise the query is planned again with rows |

The summaries are tested for exactness, and have not been timed.

## A shard of 500M rows

`scenarios/serving-shard.toml` ran once, before time slices and without the oracle. Three replicas of 8 cores answered
16.5 of 20 queries a second, at 0.7 CPU-seconds each, of which the kernel had 57%. The p95 was 54 s in every family,
lookups included, while the nodes were only 55% busy. So queries were queueing for something other than cores.

The likely cause is the rule that limits each user to one query while a write has taken 0.3 s. All analysts were one
user, and a write from S3 took over a second there, so a lookup waited for every large query before it. The rule now starts
at 4 s. More queries then run at once, on nodes that already used 30 of 32 GB. So aggregations that can reach their memory
limit now wait for one of a few slots. **The scenario has not been run since.** Two replicas would need 14 of their 16
cores, so a p95 of 2 s with one killed probably takes cached aggregates too.

## Not built

A top N of very many groups over several shards still returns all groups, and fails at `gateway.max_gathered_bytes`.
Thresholds in two or three rounds would bound sums, counts and maxima. They prove nothing for averages, medians or
minima in descending order, because one shard's best groups are ordinary once merged. Those need an exchange between
the query nodes. About a tenth of the fair mix's aggregates group by customer and a second key.
