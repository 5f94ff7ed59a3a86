# The serving store

> Superseded in part by [reader processes](reader-processes.md) and [fast restarts](fast-restart.md).

## Problem

Gateways and query nodes kept a view's rows in DuckDB tables, in which a delete is a scan. Everything else in the old
store worked around that: tombstones, merges, checkpoints, a concurrent compaction, overlays, and six open transactions
for each version that a query node held. Commit f900417 is the last with those tables, and with the script that
[gateway-apply.md](gateway-apply.md) used. Commit a986771 is the last with overlays in use.

| Symptom on 420ae71 | Size | Cost |
|---|---|---|
| Deleting a parent's children, whose keys share their first column | 20,000, 80,000, 180,000 rows | 2, 18, 92 s, with every other view waiting |
| Applying a version of 2,490 changes at once | 100M rows | 687 ms of CPU |
| A group-by with five versions of tombstones; with 1,000 overlaid tiers too | 100M rows | 1,697 and 5,149 ms, against 819 |
| A transaction left open at 40,000 changes/s | 10 minutes | 7 GB |

## Options

These come from [prototypes](serving-prototypes.md) that preceded the implementation: 100M rows of ten columns, CPU milliseconds of one thread.
Differences under 1.5 times are noise.

| Store | Apply 2,490 changes | Sum by tier | `sum(amount * rate)` by month and tier |
|---|---|---|---|
| DuckDB tables | 687 | 819 | 4,650 |
| Parquet, with no deletes | | 1,397 | 4,015 |
| DuckLake | 1,077 | 1,317 | 4,605 |
| Vortex, with no deletes | | 1,157 | 6,258 |
| Lance | 936 | 17,595 | 26,496 |
| ClickHouse in process, with `FINAL`; with patch parts | 17; 447 | 6,538; 2,698 | 11,310; 7,172 |
| Own segments, read by DuckDB as an Arrow stream | 2.5 | 1,698 | 5,639 |
| The same through a table function of the C API | 2.5 | 1,032 | 4,247 |
| Own segments and a [kernel](scan-kernel.md) | 2.5 | 284 | 522 |

The table function needs a connection opened through `ctypes`, and symbols that the wheel exports by accident. The
stream is supported, and only rows that the kernel has filtered pass through it. So the store uses the stream.

## Where the implementation differs from the prototype

**Files are read, not mapped.** The operating system can drop a mapped page and read it again with no check, so a
mapped segment must be verified by every scan. Workers pay 16 to 18% of their CPU for that. A pool that reads a whole
chunk, and verifies it once, costs a scan of resident rows nothing, and it obeys `memory_limit`. The price is that a
lookup of one cold row reads a chunk of each column, up to 4 MB for numbers.

**Each segment is sorted by itself.** A global order by time would need merges that cross segments. A segment of
524,288 rows that spans six years still has 512 blocks, and a week is in two or three of them. So the order in which
keys arrive does not matter, and following the queries to another sort column is an ordinary rewrite.

**Slots are local.** Stored fact rows have their join keys, and each node numbers the keys that it sees. Workers would
have had to agree on the numbers, store them, and free them.

**One hash index for all segments.** Sorted keys in each segment would be smaller, but a delete would probe every
segment. The first index had linear probing and 8-byte entries, at 11 to 16 bytes a row (7d36e1a is the last with it).
Five-byte entries cannot hold enough of the hash to move entries back after a delete. Buckets with overflow counters
avoid that, but by a queueing estimate a quarter of the entries end up displaced under constant updates at 85% load. A
cuckoo table whose second bucket follows from the tag has neither problem. Its price is that growth reads all keys.

**A block can have its own base.** Sorted timestamps and ids then need 2 to 5 bytes instead of 4 to 8. The base is the
zone map's minimum, so it takes no space. Making a slot equal to its dense join key would save 6 more bytes, and was
not built: it fails for sparse ids, where memory is just as short.

**Eviction counts uses.** By latest use, one `SELECT *` evicts the columns that every query reads.

**A long transaction postpones rewrites.** Rewriting a segment that an old version holds frees nothing, and copies
three live rows for each dead one. Such a segment now waits until 90% of it is dead.

**Lookups use an index of blocks, not of rows.** An entry is 23 bits of a value's hash and 9 bits of block number. It
is built by one sort, works for strings too, and only narrows the list of blocks, so the kernel needs no second path.

**Further matches are further passes.** A key in two shards gives a slot two rows. Testing every row for that would
slow all scans. Instead the first pass binds first matches, and another pass reads the blocks that the slot's index
names.

**Merges run in the writer's thread.** That removes all locks. The slowest of 200 versions took 214 ms.

## Measurements

`python benchmarks/store.py --rows 30000000`, CPU time on a machine that other jobs kept busy. One run each.

| Measure | Result |
|---|---|
| Load | 430 to 600 ns a row |
| A version of 12,000 updates, merges included | 20 to 27 ms |
| A new rate card; a new tier for each of 1M customers | 1.3 to 1.9 ms; 290 to 480 ms |
| Bytes a row in segments | 69, and 49 once hexadecimal ids were packed and lost their offsets |

The index added 11 to 16 bytes a row, so 500M rows did not fit 32 GB, and would have loaded for four minutes. A view of
20M rows or more is therefore saved every minute, as hard links to the chunks' files, and the coordinator keeps the
later layers for five minutes after a node has gone. The key index is not saved, since all of it would be written every
time.

After the changes to the index and the encodings, with `python -m benchmarks.store --rows 50000000`. Its rows now have a
shipment in only 30%, so the two tables differ in their data too. The changes were not measured apart.

| Measure | Keys in time order | Shuffled |
|---|---|---|
| Bytes a row in segments, and in the index | 35.5, 7.2 | 39.5, 7.2 |
| A version of 12,000 updates | 23 ms | 22 ms |
| A new tier for each of 1M customers | 207 ms | 117 ms |
| Growing from empty, as during a backfill | 1,050 ns a row | 1,060 ns |

The last figure has doubled, probably because the index is built again at each 29% of growth. A load knows its size and
builds it once: 500M rows took 113 s and 457 CPU-seconds on 8 cores, of which the single thread that fills the index was
busy for two thirds. A restart took 22 s. On the rich view a version went only from 35 to 33 ms: gathering strings in one
pass helped, and the rest of the profile is flat.

## Mistakes

- Numba fails to infer the type of `name := array[index]`, and names no line.
- Arrow dictionaries suit DuckDB only while they are short. A group-by took 8, 12 and 135 ns a row with 5, 500 and
  50,000 entries, against 32, 34 and 112 for flat strings.
- Values of 1 MiB stayed in memory up to the pool's limit: 2.9 GB for 2,500 of them. Such chunks now start on disk.
- Layers were first applied one by one, since a delta's fixed cost is a few milliseconds. But each of its calls gives up
  the interpreter lock, so under more queries than it can answer, a gateway never caught up. With 300 analysts of the
  rich mix on 2M orders, lag reached 65 s. Now a backlog is folded into one delta, and a write that has taken 0.3 s
  limits each user to one query. The same command then gave 5.2 s. The two changes were not measured apart, and the
  machine was much busier during the first run.
