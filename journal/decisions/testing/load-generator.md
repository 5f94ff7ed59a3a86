# The load generator

## Problem

The benchmark needs 40,000 changes/s in one PostgreSQL and 10,000/s in MongoDB from Python, on a fixed schedule,
with the whole image of each changed row recorded for the oracle, and with the same changes for the same seed.

## Design

- A row is a key and a few 32-bit codes. Codes live in a sparse memory-mapped file (0.6 GB for 10M orders after a
  5-minute run), and one vectorized function renders them for the bulk load, the transactions and the record.
  The alternative, by reasoning, was `RETURNING *`, which MongoDB's bulk writes lack.
- Each writer process owns the keys of one residue class. So it knows every row that it changes without a read,
  and writers never conflict. Each statement's row count is checked against the plan.
- A writer plans 100 ms of transactions at a time from its seed. Due times follow from the number of changes
  planned so far, never from the clock. A late transaction is sent at once, and the report gives the longest delay.
- 70% of transactions have one row, 22% have 2 to 20 and 8% have 21 to 400, which averages about 20. Every 20 s
  one holds half a second of its table's load: 20,000 orders at full rate.
- Lag starts when the writer has the commit's acknowledgment, so it leaves out the reply's trip over loopback.

## Measurements

10M orders and 3M shipments, on a 32-core machine shared with other work. Each row is one run.

| Writers of orders | Run | Orders/s | Most behind schedule | Shipments/s (6 writers) |
|---|---|---|---|---|
| 8 | 60 s | 34,441 | 17.4 s | 9,999 |
| 8 | 25 s, no MongoDB load | 40,042 | 2.1 s | |
| 16 | 25 s, no MongoDB load | 40,401 | 2.2 s | |
| 16, with both fixes below | 300 s | 40,003 | 1.6 s | 10,003 |

- With 8 writers, each used a third of a core, so CPU was not the limit. In the second run, backends spent 15% of
  samples waiting for WAL writes and syncs. My guess for the first run, not confirmed, is that the write-back of
  the bulk load slowed `fsync`. The loader now ends with `CHECKPOINT`, and 16 writers give room to catch up. The
  two changes were not measured separately.
- The delay of about 2 s that every writer showed, even at 0.2 changes/s, was pyarrow importing pandas at its
  first conversion. Writers now convert a row before they report that they are ready: the tier writer's longest
  delay fell from 1.99 s to 0.01 s.
- At full rate the writers use 3.6 cores: 2.7 for orders and 0.9 for shipments.
- `synchronous_commit = off` was rejected without a trial. A commit would be acknowledged before the log offers
  it, which would count as the pipeline's lag.

Loading takes 109 to 114 s with 8 threads, and 40 s with a tenth of the shipments. The likely limit is building
BSON documents under the GIL. From a million shipments on, the loader now uses processes
([tail-latency.md](../cluster/tail-latency.md)).
