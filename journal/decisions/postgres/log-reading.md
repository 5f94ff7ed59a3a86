# Reading PostgreSQL's log: catch-up, egress and large transactions

> Superseded in part by [the limits of a backlog](backlog-limits.md).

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
| LSN ranges as streams from 2 / 4 / 8 copies | 127 to 145 / 205 to 211 / 207 to 235 | 12 to 20 | | Each still writes every message separately |
| On a standby: plaintext stream; `get_binary_changes` | 186 to 207; 271 to 407 | | | Only moves the cost |

These variants of one SQL call ran on loopback. Each cell is thousand changes/s; server µs; bytes.

| Variant | 100 changes a transaction | One change a transaction |
|---|---|---|
| The TLS stream, for comparison | 96 to 106; 9.5 to 10.4; 269 | 33 to 57; 14 to 30; 419 |
| Whole messages | 368 to 452; 2.2 to 2.7; 228 | 179 to 192; 5.2 to 5.6; 297 |
| Concatenated by `string_agg` | 189 to 341; 2.7 to 4.7; 216 | 161 to 194; 4.7 to 6.0; 263 |
| A fixed prefix | 369 to 418; 2.4 to 2.7; 81 | 159 to 213; 4.6 to 6.2; 150 |
| Six fields, located with `get_byte` | 271 to 329; 3.0 to 3.7; 95 | 131 to 137; 7.3 to 7.6; 163 |
| Each key's last change, which loses unchanged TOAST values | 309 to 340; 2.9 to 3.2; 97 | 144 to 156; 6.4 to 6.9; 124 |

- With a round trip of 2 ms and of 40 ms, the TLS stream delivered at most 85,000 and 71,000 changes/s, and calls with the
  prefix at least 304,000 and 204,000. A 4 MB receive buffer did not help the stream.
- One transaction of 500,000 rows came at 64,000 to 87,000 rows/s, at 71,000 to 93,000 with `streaming`, at 91,000 to 94,000
  with 1 GB of decoding memory, and at only 117,000 to 129,000 through SQL.
- A slot for each table spends 2.7 to 3.2 µs on every change of the other tables.
- Physical WAL has 405 to 1,100 B a change, and exposes every database. A scan by `xmin` read 150 s of changes in 2.2 s at
  24 B each, but misses deletes and reads the whole table.
- Only an event trigger let a column list survive all nine migrations that were tried. It needs a superuser, and runs inside
  the application's DDL.
- After a reconnection the first change came in 0.1 to 1.9 s, or in 0.06 to 0.22 s with `pg_log_standby_snapshot()` every
  second. A write transaction that had been open for 90 s made it 7.7 s, and slowed calls to 188,000 to 209,000 changes/s. A
  standby capture on a second slot would avoid the wait, for twice the egress and 12 to 13.5 µs a change.
- A call writes 246 B of temporary files for each change.

On PostgreSQL 14, 15 and 18, with long, aborted and prepared transactions, savepoints, TOAST values and DDL, 143 of 144
concatenations of ranges equalled the stream byte for byte. In the other, a transaction was open while its table left the
publication, and what is sent then depends on where decoding began. Under 40,000 changes/s, the prototype drained a
backlog of 150 s in 33 to 35 s, against an estimated 118 s for the stream.

## What was built

- **Ranges on copies.** Each range's copy is made from its predecessor's, and skips forward by one range.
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

## The connector alone

Over TLS through a proxy that adds 2 ms, with 300,000 rows, on an overloaded machine. The gains of ranges and of projection
were not measured apart.

| Figure | With polling and `streaming` | 0.1.0 |
|---|---|---|
| A backlog of 3M, thousand changes/s | 208 to 231 | 94 to 106 |
| The same with 5 of 52 columns used | 225 to 259 | 63 to 71 |
| Bytes a change: 100-row transactions, one-row transactions, used columns last | 83, 117, 86 | 265, 460, 825 |
| Seconds after the commit of a 3M-row `UPDATE`: TLS, plaintext | 16.5, 8.3 | 23.8, 20.7, with 834 MB spilled |

## Whole pipelines under load

`benchmarks/events.py` showed five faults that the small, idle table had hidden.

| Fault | Evidence | Change |
|---|---|---|
| The return to the stream read the whole backlog again. An advance moves `restart_lsn` only to the first restart point after the previous confirmed LSN | 10 of the 20.9 s after a 65 s cut at 5M orders, and half of a 53-column backlog's 18 s | Polling goes on until the slot has been advanced twice at the head |
| For the same reason, a copy that skipped three ranges read most of them twice | PostgreSQL's `LogicalIncreaseRestartDecodingForSlot` | Copies form a chain. Not measured by itself |
| A wait for `synchronized_standby_slots` counted as a slow call, so a late log was drained by the stream | Reading the code | The wait is not timed |
| After a large transaction, each call decoded it again and spilled it to the server's disk | A test: 67 MB for a transaction of 77 MB | Polling waits until `restart_lsn` has passed it |
| Limits in bytes assumed 700 B of WAL a change. At 50M orders, full-page images make it 2,900 B. A call read up to 15 s, or 1.7 GB, again for a range of 256 MB, and two seconds of delay started polling | 39 to 44 s after a 65 s cut on 32 idle cores, with only 60 MB of temporary files | Ranges of up to 1 GB gave 20.3 s on 20 cores. A backlog must also be 8 s old |

Before that last change, capture began to poll during a 3M-row statement in plaintext, and had to return to the stream. The
statement was served 28 to 32 s after its commit. That run was not repeated. Over TLS, the WAL sender used a whole core for
50 of the 59 s from an `UPDATE`'s start until it was served, and capture, the workers and the gateway took the rest. One
transaction cannot be split into ranges, so only a scan of the changed rows could be faster (reasoning).

A 10-minute outage at 50M orders retains about 70 GB of WAL, and has not been run.
