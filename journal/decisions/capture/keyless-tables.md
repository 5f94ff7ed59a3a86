# Tables without a key

Backfill, repair and the copying of mirrors replay the log over rows that may already have its effects. Without a key that
duplicates rows, so such tables were refused. All options below were weighed by reasoning.

## An exact start

| Option | Problem |
|---|---|
| The snapshot that a temporary slot exports | It needs a free slot and waits for every open writer. The log must also be cut at exactly its LSN |
| Skip the logged transactions that the snapshot includes | The log is shared, and running views need them |
| **Subtract those transactions from the snapshot** (chosen) | Capture keeps the table's changes and xids in a file until the load ends |

The result is the table at the backfill's start, so the scheduler replays from there as for any table. A snapshot cannot
outlive its session. So workers load it only when it is complete, and an unfinished one is dropped, like a comparison.

Repair keeps its checksums, because a sum of row hashes counts copies. Sums and rows are read in one transaction.

## The mirror

| Option | Problem |
|---|---|
| Capture numbers each row's copies, which makes changes blind writes | It needs a durable count of every distinct row |
| One row with a count | Every operator would need weights |
| An index on the row's digest | A view of one column with few values has millions of equal rows, and a delete would visit all |
| **Workers number the copies** (chosen) | A change costs a binary search. All copies of a row are in one worker |

Each worker computes the digest from the view's own columns, so views with other columns share one log.

CPU time of one range on a table of two integers, with steps of 2,000 updates. Two runs on an overloaded machine:

| Mirror | Load, µs a row | Update, µs: 200,000 rows | 2,000,000 rows |
|---|---|---|---|
| With a key | 0.2 to 0.3 | 1.8, 2.3 | 0.8, 2.4 |
| With a key that can have errors | 0.5 to 0.7 | 2.3, 2.7 | 4.0, 2.9 |
| No key, distinct rows | 1.4 to 1.7 | 8.2, 6.1 | 6.0, 7.8 |
| No key, 100 distinct rows | 0.8 to 1.4 | 7.0, 5.7 | 6.3, 8.3 |

## Partitioned tables

These worked, and were then refused. A publication of the root includes each new partition at once, and a partition does
not inherit `REPLICA IDENTITY FULL`. So the application's next routine partition would have rejected its updates.
Inheritance children are published one by one, and only once they have the setting.
