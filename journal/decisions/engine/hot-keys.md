# Hot keys

## Problem

A dimension that is too large to replicate makes the planner partition the fact rows by its key. So does
`customers LEFT JOIN orders`, at any size. One worker then held every row of a key, and so did one query node. All
rows with a NULL key were in one partition too. With 30% of the orders on one customer, that worker has 30% of
the stage however many workers there are: 19 times its share at 64 workers.

## Options

Only the last was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| Take the keys from source statistics, fix them in the plan, and rebuild the view when they change | Only PostgreSQL has such statistics, and none cover a computed key or the output of a join. A rebuild doubles memory, reloads every reader, rewrites the export, and reads partial mirrors from their sources again |
| Salting: store the dimension row in many partitions | The dimension's mirror could no longer be joined directly, so every such view would store the dimension twice, with or without skew |
| A second, replicated relation for the hot dimension rows | Every join, overlay and staged fan-out would read a union of two relations |
| Spread only the rows that are newer than the detection | Nothing moves, but `UPDATE orders SET customer_id = 0` keeps old row ids, and would never be spread |
| **Spread a key's rows by row id, and send its matches to all workers in every step** | Chosen. The copies are never stored, so recovery, standbys, resizing and compaction did not change. It costs one round of exchange per step and stage, and only while there is a hot key |

`engine/hot_keys.py` has the argument for its exactness. NULL keys need no copies, so they are always spread.

## Finding the keys

Counters would have to survive rollbacks and reloads. Instead a worker samples 8 of every `hot_key_rows` added rows,
and counts the sampled keys in the index that the join already has, up to that threshold. Backfill and later changes
take the same path.

The first threshold was relative, a sixteenth of the worker's rows. On paper, at 2 billion rows and 8 workers, a key
would then move with 15M rows in one step, which the gateway needs about 40 s to apply. An absolute 100,000 keeps
the move small. It rises by as much with every 128 hot keys, so 2 billion rows can have about 2,200, and no cap can
shut out the hottest. One hot key is checked per step, and is gathered again once every worker has under a quarter
of its share of the threshold.

## What the design had to allow for

- **The right side of a left join.** The first version spread only a stage's input 0, which left out
  `customers LEFT JOIN orders`, and shipments with a default `order_id`. Whether a customer is padded depends on all
  workers. Each now sends the owner one row from before the step and one from after it, so the unchanged delta rule
  decides. A further join condition would need all rows, so such a join is not spread.
- **Hash collisions.** Keys were first named by their 64-bit hash alone, which is exact for input 0. A witness could
  then have been a row of another key. Collisions of composite keys are easy to construct, and a test does, so a
  hot key also has a 128-bit digest.
- **Partial mirrors.** Eviction asks only a key's owner whether it is referenced. So the rows of a hot key are never
  evicted, and the caches of covered keys are cleared when the set changes.
- **Staged fan-outs.** A move could change a held relation, so moves wait for the fan-out's end.

## Measurements

`python benchmarks/workers.py NAME --rows 4200000 --changes 1000000 --step-size 50000 --workers 8 --chunk-size 2000000`,
alternating commit fb08f74 and this change. 30% of the orders have one key, and the rest follow Zipf's law. The cores
were overloaded, so wall times varied fivefold and are left out. Every run equalled the from-scratch join.
*Imbalance* is the largest worker over the mean, after or during the changes.

| Workload | Imbalance of state | Imbalance of CPU | CPU-seconds of all workers | Stored MB |
|---|---|---|---|---|
| `hot-key`, three pairs | 2.06, then 1.23 | 1.34, 1.38, 1.37, then 1.05, 1.06, 1.06 | 4.5, 3.8, 3.7, then 4.9, 3.4, 4.8 | 141, then 162 |
| `hot-key-right` | 2.25, then 1.26 | 1.38, then 1.13 | 5.6, then 5.6 | 135, then 147 |
| `null-key` | 1.85, then 1.10 | 1.33, then 1.04 | 3.9, then 4.9 | 143, then 161 |
| `chain`, no skew | 1.0, then 1.0 | 1.03, then 1.02 | 6.4, then 6.4 | 236, then 249 |

The state includes the mirrors, which were always balanced. What remains is probably the keys just under the
threshold, each of which is a fifth of a worker's rows at this size. Total CPU rose by 9% in the mean of the three
pairs, which is within their noise. The stored bytes grew for two reasons. A spread key compresses less well, which
`hot-key-right` shows by itself. And a partitioned dimension now has an overlay's reference column
([fan-out.md](fan-out.md)), which `chain` shows by itself.

Not measured: more than 8 workers, and separate machines.

## Evidence

All random tests of the engine now make keys hot at one to three rows, and cold at random, together with rollbacks,
resizes, partial mirrors and staged fan-outs. 212 further cases with new seeds equalled DuckDB. I removed the
witnesses, the digest, the copies in a staged slice, and each of the two rules for partial mirrors. A test fails
for each. The last two survived at first, and needed a test of eviction and an invariant on the caches.
