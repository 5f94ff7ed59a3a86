# The join engine

> Superseded in part by [The engine as a graph of operators](operator-graph.md).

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

A row keeps its id through updates, and no other row ever gets it. So a patch can name a dimension row
whose values change, and the view rows that refer to it keep their keys. The price is that one key is deleted
and inserted many times, so a fold must pair each delete with the nearest earlier insert (storage.md).

## Layout

A worker keeps one table per relation for its whole range of partitions, not one per partition: at about 4 ms
of fixed cost per step, 64 separate partitions would have spent more on calls than on rows.

Columns were first separate NumPy arrays, because gathers overlap their cache misses. That holds in memory, but
not on disk, so rows are now packed records (worker-state.md).

## Work that a step skips

- A deleted tuple needs only its key and partition. So it is not joined to a left-joined input with at most one
  match, unless a filter or a later join reads that input. In the freight view this saves two of an order update's seven probes.
- Rows that the step has just inserted are read from the Arrow arrays that they came in.
- Where each tuple has one result, a join appends an array of slots and copies no other.
- Changes are grouped by their hashes, which are then verified, instead of by Arrow's dictionary encoding.

These were measured only together: 0% to 13% less CPU time in three runs (flink-comparison.md).

## Evidence

On the first layout, 6,000 random views with six random batches each equalled DuckDB's from-scratch result, and one
tier change with 1.67M joined rows took 0.92 s.
