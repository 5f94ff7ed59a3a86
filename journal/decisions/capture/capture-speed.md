# Capture: rate, CPU time and traffic

## Problem

Capture should drain a backlog at 80% or more of the source's ceiling, take well under 3 µs of CPU per change at
saturation, backfill 1M rows/s, cost next to nothing when idle, and send at most 70 B per order change.

## Method

`benchmarks/capture.py` runs the real capture process against PostgreSQL 18 on loopback, with durable segments. The
view has 6 of 12 columns, and transactions update 100 random rows unless stated. The machine is a 32-core AMD EPYC
virtual machine. Timed runs had 10 cores to themselves, but the other cores were overloaded, and equal runs differed
by up to a factor of two. Link traffic is the TCP payload of all of the process's sockets. `saturated` does not check
the segments; `live` checks the view's row count and one sum.

## Roofline

One WAL sender is the ceiling. It takes 5 µs per change if TCP merges its messages, and 8 to 10 µs if each leaves as a
packet. So `pg_recvlogical`, which wakes for every message, is slower than a reader that pauses. Capture's own floor,
in ns per change, from the best of 12 runs on 16,000 cached changes with all columns:

| Rows | Locate fields | Decode | Compress |
|---|---|---|---|
| 12 columns | 158 | 184 | 276 |
| The same in one-row transactions | 222 | 283 | 285 |
| 52 columns | 508 | 1,251 | 858 |

Receiving adds 500 to 1,200 ns, most of it in the kernel. So decoding was not the bottleneck for ordinary rows.

## Changes, each by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Store a batch while the next is read | Thousand changes/s, stores answering in 150 ms | 97, 86, 106 | 131, 120, 135 |
| The same | The same with 50 ms | 153, 144, 171 | 166, 135, 273 |
| Read for as long as the last two writes took | Thousand changes/s with 150 ms | 131, 120, 135 | 162, 163, 172 |
| Pause 25 ms between reads, not 10 | µs to receive a one-row transaction | 0.83, 1.22, 1.28 | 0.55, 0.46, 0.65 |
| The same | µs per change at 40,000/s | 3.95, 3.20, 3.80 | 3.35, 2.90, 3.15 |
| Block on a silent socket, report only changes, and relay view records (measured together) | Idle CPU, ms/s | 37, 38, 37 | 17, 15, 17 |
| Report only changes | Idle reports, B/s | 4,180 | 1,671 |
| Relay view records through the coordinator | Idle B/s received from etcd and the coordinator, one shard | 4,873 | 1,551 |
| Link libpq by name, not through ctypes arguments | µs per idle call (one run) | 91 | 20 |
| Format UUIDs in a kernel | ns per value (one run) | 242 | 71 |

`pg_recvlogical` reached 88,000 to 117,000 changes/s in the first three rows, so the old code fell to 75% of it in
one run. With 400 shards a view record has 38 KB or more, and a capture's part of it is under 1 KB.

Overlapping has a cost. Batches now come at the configured interval instead of that plus the write, so there are
more of them. At 40,000/s with stores answering in 10 ms, CPU per change rose from 3.58, 3.92, 3.42 to 4.54, 3.88,
4.83 µs, before the later changes.

## What failed

- `SO_RCVLOWAT` of 1 MB, to wake only for large reads, cut capture's live CPU from 3.83 to 3.25 µs. But the sender's
  CPU per change rose from 5.1-7.9 to 9.0-10.1 µs, probably because the receive window never closes.
- Reading only the bytes that were queued at each wake-up fell as low as 14,000 changes/s with 30 ms pauses, because
  the sender's own buffer was never drained.
- Chunks of 64 MB instead of 256 MB, and higher `malloc` thresholds, changed nothing beyond noise for wide rows.

## Result

Local storage, three runs each. Text keys had two runs, with 10 ms pauses.

| Backlog | Thousand changes/s | `pg_recvlogical` | CPU µs per change |
|---|---|---|---|
| Orders | 260, 265, 223 | 97, 96, 98 | 0.90, 1.09, 1.25 |
| One-row transactions | 135, 127, 123 | 50, 49, 49 | 1.30, 1.25, 1.56 |
| Text keys | 242, 242 | 87, 85 | 1.92, 1.52 |
| All of 52 columns | 99, 91, 85 | 62, 78, 85 | 6.5, 7.8, 8.1 |

- Wide rows miss the CPU target by a factor of 2.5. Decoding is half of it, at about twice its cached cost. Each
  column is a separate strided pass over a batch of about 20 MB, so cache misses are the likely cause.
- Backfill of 6M rows, up to registered chunks: 2.96M, 2.54M and 2.49M rows/s at 0.6 µs each, with no change made
  for it. Wide rows reach 88,000 to 155,000 rows/s at 11 µs, on tables of only a few chunks.
- At 40,000/s, capture takes 2.9 to 3.4 µs per change. A third of that is receiving, and much of the rest is per batch.
- At that rate, with MinIO and etcd, it sends 15.3 to 15.6 B per change: 15.0 to 15.3 to the bucket, 0.15 to etcd and
  0.14 to the coordinator. It receives 240 B from the source.
- Idle, it takes 1.0 to 1.6% of a core and sends 2.6 KB/s, for its lease, head probes and reports.
