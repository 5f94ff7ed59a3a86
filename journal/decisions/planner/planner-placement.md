# Planner: where each join input goes

## Problem

Every stage output is stored, and a plan is fixed at first start, when the tables may be empty. A wrong
choice either copies a large table to every worker, or partitions orders by `customer_id` and gives one
worker 3 million rows of one customer.

## Options (reasoning; the thresholds are not measured)

- *Replicate whatever is small.* At 1/1000 scale, shipments are small and would stay replicated as they grow.
- *Compare sizes only.* With empty tables there is nothing to compare.
- *Decide by keys first, then by size.* Chosen. A join on the driving side's partition key is always
  co-partitioned, since that moves no driving row. A join on the other side's primary key marks a dimension,
  which is replicated up to 2 million rows whatever the driving side's size. Only the rest depends on the
  ratio of the estimates.

The freight view gets the same plan at 0, 0.001, 1 and 30 times its size, with left or inner joins.

A `Join` takes its left keys from one input. When the equalities span several, the rest could always be a
condition, but a probe on a column such as `status` alone could match most of a table. So a subset is used
only if it is a primary key of either side; otherwise the stage ends, in the partitions that it has.

My first version repartitioned that stage by the next join's left key. If the key came from a left-joined
input, all unmatched rows would have had a NULL key and gone to one partition. It now keeps its partitioning.
Where a side must be repartitioned, the engine spreads NULL keys and [hot keys](../engine/hot-keys.md).

## Evidence

6,000 random views, each with 6 batches of random changes, all equalled DuckDB's result after every batch. In
the first 3,000, only 38% of the compared results had any row. The generator now uses fewer filters and fewer
distinct keys, which gave 52% in the other 3,000.

To check that the random test can fail, I broke the planner in six ways and ran its 100 seeds:

| Fault | Failing seeds |
|---|---|
| A mirror is used directly without checking its partition key | 22 |
| A sharded table's primary key counts as unique | 4 |
| `INTERVAL` keys are not normalised | 4 |
| Every expression counts as infallible | 3 |
| Equalities that are not join keys are dropped | 1 |
| A subquery's expressions are not NULL when padded | 1 |
