# The join engine

## Problem

A batch must cost what it changes, for any chain of inner and left joins, in Python. Options marked
*reasoned* were rejected on paper and never built.

## How a delta is joined

| Option | Outcome |
|---|---|
| DuckDB joins each delta to the mirrors | Rejected on an earlier measurement: 10,000 keys against a 30M-row table took 370 ms, and an index probe 6 ms. DuckDB evaluates only scalar expressions here. |
| A chain of binary joins with stored intermediate results | *Reasoned.* Simple, but the freight view would store and log every order three times. Kept only between stages, where an exchange needs a stored copy anyway. |
| Recompute every affected row of the first table, and diff | *Reasoned.* It was the first choice, because left joins and conditions come free. It fails on `customers LEFT JOIN orders`: one order of the large customer would recompute 3M rows. |
| The bilinear rule with weights | *Reasoned.* It pairs a deleted left row with an added right row once with each sign. That needs a consolidation pass, and a `CAST` in a condition can fail on a pair that never existed. |
| **The same rule over sets of slot tuples** | Chosen. Rows are immutable and keep their slot until the version commits, so the cancelling terms are never produced. `engine/delta_join.py` has the equations. |

The padding of a left join needs to know whether a left row has *any* match. A stored match count would be
one more structure to log and recover. Instead the probe stops at the first match, and widens its limit
eightfold only where a condition rejected the candidates.

## How a view row is identified

The gateway must delete exact rows from a view that may hold duplicates.

| Option | Outcome |
|---|---|
| Workers also hold the view, with an id per row | *Reasoned.* About doubles their memory and index updates. |
| A hash of the contributing rows | *Reasoned.* With 64 bits, 2 billion rows collide with a probability near 10%. 128 bits are incompressible, and double what the gateway scans to delete. |
| The sources' primary keys | *Reasoned.* Wide for text keys, and padding needs NULL-safe comparison. |
| **The row ids of the inputs that can match more than once** | Chosen. Exact, two small integers for the freight view, and the workers never store the view. |

## Layout

Columns are separate NumPy arrays. Row-major storage would save cache misses, but gathers overlap their
misses, and the estimate of 60 ns a row did not justify the kernels. A worker keeps one table per
relation for its whole range of partitions, not one per partition: at about 3.5 ms of fixed cost per step,
64 separate partitions would have spent more on calls than on rows.

## Measurements

One process, one range, the freight plan on 5M orders, 1.5M shipments and 500,000 tiers, uniformly random
keys, with no storage or sockets. Shared 32-core AMD EPYC, one run.

| Step | CPU time | Rate |
|---|---|---|
| 1M new orders | 0.38 to 0.59 s | 1.7M to 2.6M rows/s |
| 40,000 order and 10,000 shipment updates | 0.085 s | 590,000 changes/s |
| 50 updates | 3.5 ms | |
| One tier change with 1.67M joined rows | 0.92 s | 1.8M rows/s |

6,000 random views with six random batches each equalled DuckDB's from-scratch result.
