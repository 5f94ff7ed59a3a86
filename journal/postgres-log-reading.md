# Reading PostgreSQL's log: catch-up, egress and large transactions

## Problem

One WAL sender wrote each message separately, and over TLS delivered about 95,000 changes/s. After a 65 s outage at 40,000
changes/s, a view took 76.5 s to be fresh. The sender also sent every column, 265 to 275 B for an order, and decoded a large
transaction only after its commit.

## Prototypes

A C client received without decoding from PostgreSQL 18.6, on 6 shared cores.

| Method | Thousand changes/s | Server µs | Bytes | Outcome |
|---|---|---|---|---|
| Stream, TLS | 87 to 97 | 10 to 11 | 275 | Half of the time is one write per message, and a fifth is polling for replies |
| Stream, plaintext loopback | 191 to 203 | 5 | 251 | Misleading: 54 to 106 with a 2 ms round trip |
| `get_binary_changes` in calls of 1M messages | 277 to 297 | 3.5 | 231 | Calls of 100,000 gave 164 to 194, since each rereads the WAL from `restart_lsn` |
| The same, cut to a fixed prefix | 313 to 392 | 2.5 to 3.2 | 84 | Can cut a used value, and saves nothing if the used columns come last |
| LSN ranges on 2 / 4 / 8 copies | about 470 / 790 / 880 | 3.9 to 4.4 | | Hence the default of 4 |
| Four slots split by key hash | 140 to 156 | 23 to 25 | 282 | Blocks migrations, and loses TOAST values when a key changes |
| A publication's column list | 78 to 81 | 12.5 | 140 | Blocks migrations, and can fail the application's updates |

## What was built

- **Ranges on copies.** Each copy skips forward to its range. Separate copies were simpler than a leader that is copied for
  every range, and were not compared with it.
- **Projection by walking the fields** in SQL replaces the prefix. It cannot cut a value, and one byte stands for a run of
  removed fields, so 53 columns with the used ones last take 86 B. An unbilled backlog is projected only within the first 8
  fields. That limit is an estimate.
- **No Commit messages.** The next Begin's commit LSN is a valid position. That saves 37 B a transaction.
- **The choice by cost** weighs 190 B against at most 5 µs of server CPU at $0.10 a core-hour. Polling wins from $0.0007 per GB,
  so in practice whenever egress is billed.
- **Large transactions** use `streaming`, and wait in a local file, so the rest of capture sees ordinary transactions. They are
  decoded at the commit, because the schema checks hold only for committed DDL.
- **Bounded temporary files.** A call stores its whole result before it sends any, and its limits apply only between
  transactions. With `streaming` they also apply after each block. The next call would decode that transaction again, which is
  quadratic, so the first block hands over to the stream. A transaction that is already large when a copy starts is bounded only
  by the 30 s timeout, so polling does not start while the stream has one open.

The resume check used `peek_binary_changes`, and so failed at `temp_file_limit` after a large transaction. It now reads one Begin
message from a stream that starts at that transaction.

## Results

docs/benchmarks.md has the figures. The gains of ranges and of projection were not measured apart. Receiving a transaction
early helps only by as long as the statement runs: the sender's rate still sets the rest.

Catch-up reaches well under the prototype's rate. The runs include the reconnection and the copies' start, pass through a
Python proxy, and shared an overloaded machine. Which of those matters most is not known.
