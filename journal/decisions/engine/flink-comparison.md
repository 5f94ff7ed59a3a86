# Changes per CPU-second, against Flink

## Method

6M orders left-joined to 1.8M shipments, 200,000 tiers and 20,000 rates, with all 13 columns in the view. Then
2M changes: 30% inserts, 65% updates and 5% deletes, mostly of recent rows, with Zipf-distributed customers.
Both systems got the same CSV files, and ran alternately on the same 8 cores. Every run's result equalled DuckDB's.

```sh
python benchmarks/workers.py all-columns [--csv-directory DIRECTORY] [--step-size 1000000]
```

Without a directory, it generates data of the same shape.

- Crossfeed: four worker processes read segments, exchange over sockets, and write and `fsync` layers. They
  get no before-images. Writing the segments, the coordinator and compaction are not counted.
- Flink 2.4.0: SQL, parallelism 4, heap state, object reuse, a 20 GB heap, no checkpoints and a checksum sink.
  Its time includes parsing the CSV files, about 7%.

## Results

With checksummed local state and the graph of operators, on an otherwise idle virtual machine with 8 cores. Flink ran
without mini-batches. Thousands of changes per CPU-second:

| Round | Flink | Versions of 100,000 changes | Ratio | Versions of 1M | Ratio |
|---|---|---|---|---|---|
| 1 | 54.3 | 395 | 7.3 | 840 | 15 |
| 2 | 50.2 | 334 | 6.7 | 791 | 16 |
| 3 | 41.2 | 350 | 8.5 | 714 | 17 |

Against Flink's best run, small versions are 6.2 to 7.3 times as fast, and large ones 13 to 15 times.

## Release 0.1.0

Commit `49b4966`, which has the product code of `e4fac3d`, on an otherwise idle machine. Flink ran without mini-batches.
Thousands of changes per CPU-second:

| Round | Flink | Versions of 100,000 changes | Ratio | Versions of 1M | Ratio |
|---|---|---|---|---|---|
| 1 | 36.5 | 305 | 8.4 | 791 | 22 |
| 2 | 34.1 | 187 | 5.5 | 1,183 | 35 |
| 3 | 48.4 | 212 | 4.4 | 466 | 9.6 |

Against the best of these Flink runs, small versions are 6.3, 3.9 and 4.4 times as fast, so two runs in three miss the target of 5.
Large versions are 9.6 to 24 times as fast. The initial load took 7 to 17 CPU-seconds, against 115 to 122.

Flink and the small versions were both about 30% to 40% slower than in the rounds of `3d39722` below, although the machine did not wait
for its host's cores. The workers' identical initial load varied by a factor of 2.5. Neither was profiled, and `3d39722` did not run on this
machine, so these rounds do not rule out a regression since that commit.

A further comparison on another idle machine found none. In three alternating runs with versions of 100,000 changes, `fb08f74`, which precedes
`3d39722`, did 344,000 to 364,000 changes per CPU-second, and `8a75492` 349,000 to 380,000. Flink did not run there.

## Earlier commits

The other 24 virtual cores were busy with unrelated work, and both systems varied with that. The later sections use these rounds.
Thousands of changes per CPU-second:

| Round | Flink | Versions of 100,000 changes (0.1 s) | Ratio | Versions of 1M (0.4 s) | Ratio |
|---|---|---|---|---|---|
| 1 | 63.9 | 317 | 5.0 | | |
| 2 | 56.9 | 374 | 6.6 | | |
| 3 | 43.3 | 345 | 8.0 | | |
| 4, Flink with mini-batches | 44.9 | 394 | 8.8 | 901 | 20 |
| 5 | 50.5 | 340 | 6.7 | 870 | 17 |
| 6, Flink with mini-batches | 54.4 | 368 | 6.8 | 660 | 12 |

Rounds 1 to 3 ran commit `a1f3f5a`, and the others `c712bbe`. Against Flink's best run, the later three are 5.3 to 6.2
times as fast with small versions, and 10 to 14 times with large ones. The coordinator gives a backlog up to 64 MB a
version, which is about 1.1M of these changes. Large versions also gain because more changes to one row
cancel. The initial load took 8 to 11 CPU-seconds, against 87 to 140.

Three more rounds ran commit `3d39722`, which also splits hot keys, beside other benchmarks on the remaining cores. Flink did
54.6, 46.7 and 65.9, and versions of 100,000 changes did 318, 391 and 414. Round by round that is 5.8, 8.4 and 6.3 times Flink.
Against Flink's best run it is 4.8, 5.9 and 6.3, so one run in three misses the target of 5 by 4%. During that one the machine
waited for its host's cores.

At a fixed 50,000 changes/s the workers do only 80,000 to 110,000 changes per CPU-second (see below).

## Roofline

A change is 55 B of input, and about 250 B of Arrow output in three relations. Ten copies of those at 10 GB/s
would take 0.3 µs. About 25 random cache lines, overlapped, take 0.2 µs, and zstd on 80 B of planes 0.2 µs. That
estimate is 0.7 µs. Versions of 1M changes take 1.1 µs, and versions of 100,000 take 2.7 µs.

## Each change's gain

CPU-seconds for the 2M changes in versions of 100,000, and for the load. Each row includes those above. The
five variants ran at the same time on overloaded cores, three times, so compare them only with each other.

| Change | Changes | Load | Stored |
|---|---|---|---|
| Before (`37a7302`) | 11.9, 9.4, 9.5 | 24.0, 20.7, 21.7 | 382 MB |
| Packed records and sorted runs (worker-state.md) | 9.1, 9.3, 8.7 | 20.3, 20.2, 20.6 | 383 MB |
| Byte planes before zstd (storage.md) | 7.8, 7.8, 8.1 | 16.5, 15.6, 17.1 | 295 MB |
| Skipped joins and decoding (delta-join.md) | 7.9, 6.8, 7.1 | 17.2, 14.4, 14.8 | 295 MB |
| Fewer calls, preallocated streams, glibc's allocator, and the new exchange | 8.0, 6.6, 7.3 | 14.5, 11.2, 12.6 | 295 MB |

## Where the time is now

| Share of the workers' CPU time | 62,000 changes a worker and step | 2,500 (freight view) |
|---|---|---|
| Numba kernels | 26% | 6% |
| Python interpreter | 20% | 42% |
| Arrow and zstd | 19% | 15% |
| NumPy | 10% | 8% |
| libc | 9% | 9% |
| Linux | 12% | 14% |

A step makes about 4,000 Python-level calls. In a tight loop they take 4.5 ms. In a real worker, which waits for its
peers and its disk several times a step, a step of 2,500 changes takes 22 to 30 ms, probably because its caches are cold by then. No
function has more than 5% of that. Attempts to lower it:

| Attempt | Gain at 50,000 changes/s |
|---|---|
| All of the changes above | 12% to 14% |
| Of those, fusing NumPy calls into kernels | 4% |
| Huge pages for Python's heap | 2%, within the noise |
| Larger glibc caches and trim thresholds | 8% slower |
| `Array.from_buffers` in place of `pa.array` | Slower: 4.3 µs a call against 2.8 |

What remains is proportional to workers times versions per second. So at low rates, fewer workers or a longer
`version_interval_seconds` save more CPU than any of these.

## Shapes that were not tuned

Thousands per CPU-second, before and after, with both versions running at the same time. One run each.

| `benchmarks/workers.py` | Changes | Backfill rows |
|---|---|---|
| `chain --rows 5000000`: three large tables on different keys | 235, 317 | 608, 1,066 |
| `text-keys --rows 3000000`: UUIDs and email addresses | 203, 341 | 308, 456 |
| `computed --rows 3000000`: a join condition, a filter and three expressions | 265, 373 | 421, 642 |
| `wide --rows 1000000 --changes 1000000`: 45 columns | 125, 167 | 49, 57 |

Wide rows are the worst. Three quarters of their backfill is in the kernel; in a profile of narrower rows that time went to zeroing new pages. A
DuckDB query costs about 2 ms whatever its size, also when prepared, so a filter now runs once for deleted and
added rows together.
