# Worker state that need not fit in memory

> Superseded in part by [Checksums of local files](../storage/local-checksums.md).

## Problem

Workers held one NumPy array per column and a hash table with linked lists per index: 2.4 GB of anonymous
memory for 7M source rows of the freight view, or 350 B a row with the interpreters. The goal is a lag under 60 s for
uniformly random updates at 40,000/s when memory, page cache included, is limited to 50 B a source row.

## What the kernel charges

A 512 MB mapping on ext4, on a virtual disk of the shared 32-core machine. One run.

| Operation | Cost |
|---|---|
| Read a page that is not cached, by a page fault | 250 to 850 µs |
| The same, after `MADV_WILLNEED` on all 5,000 pages | 7 to 16 µs |
| Dirty a random clean page, and write it back | 3 µs, then 8 µs of CPU and 19 µs in all |

So a worker can afford about 3,000 serial faults a second, and has 12,500 changes a second to apply. In the old
structures an order update touches about 15 pages and dirties about 10.

## Options

Options marked *reasoned* were never built.

| Option | Outcome |
|---|---|
| Map the old arrays | *Reasoned* from the table: 50 times too slow. With enough memory every page would still be dirty, so the kernel would rewrite all state every 30 s. |
| Compact state alone | Measured: 59 B a row, which does not fit. The lag passed 60 s (below). |
| Hash tables in anonymous memory, rows in files | *Reasoned.* About 26 B a row could never be evicted, and a rehash pauses the worker. |
| Update a row in place | *Reasoned.* One random dirty page per change, and rollback would need a second copy. |
| Dictionary-coded strings | *Reasoned.* A tenth less for the freight view, for a second string format and a dictionary that needs its own garbage collection. |
| No stored partition column | *Reasoned.* 2 B a row, but a stage's row does not always hold the key that it was placed by. |
| **Compact records, sequential writes, concurrent reads** | Chosen. |

## Design

- **Records** (`record_store.py`). A row is one record that has only the bytes in which a column's values
  differ. The first design rewrote the table when a value needed another byte. Appending the new byte to the
  record instead leaves old blocks valid, so there is no such pause. Strings of up to 40 bytes are inline.
- **Indexes** (`hash_index.py`). Immutable sorted runs of 9 B an entry, each at least 8 times as long as the next.
  A removal touches no index. Merges of over a million entries run in a background thread.
- **Slots** (`indexed_table.py`). When an eighth are removed, the indexes are purged and those slots are
  reused in ascending order. A stack of free slots would dirty one page per row.
- **Reads** (`arena.py`). An access checks a sample of its pages with `mincore`. If one is missing, it requests
  all of them at once. Sampling one key in 64 took 5% of the time with everything cached. It is now one in 1,024
  until a page has been missing.
- **Files** have no name, so nothing stale or corrupt can be found at the next start. They grow by `pwrite`,
  so a full disk fails the insert, which has no effect, and the coordinator retries the version.

## Results

All runs are `benchmarks/workers.py freight --uniform`, with every finished run's view equal to DuckDB's from-scratch join. The
machine's load average was 20 to 90 from other work.

**Memory limit.** 50M orders, 15M shipments and 5M tiers, with four workers in one control group of 3.25 GB
(46 B a source row), from the start of backfill. 40,000 order and 10,000 shipment updates a second. Lag runs
from a change's scheduled time to its durable version.

| Run | Backfill rows/s | Lag p50, p99, maximum | CPU per change |
|---|---|---|---|
| 120 s, backfill steps of 500,000 rows a worker | 1,047,000 | 0.54, 2.8, 3.4 s | 46 µs |
| 200 s, steps of 16 MB a worker, while the next run used the same disk | 1,247,000 | 2.9, 30, 32 s | 36 µs |
| A backlog, in versions of 2.5M changes: 97,000 changes/s | 672,000 | 26 s a version | 14 µs |

In the first run, two thirds of that CPU time was in the kernel. The group had 1.05 GB of anonymous memory, 2.1 GB of page cache and
under 100 MB of dirty pages, and read about one page per change.

**Each part's gain.** One worker with a quarter of that data and load, limited to 750 MB, for 40 s of load. The three
ran at the same time.

| Variant | Lag p50, maximum | CPU-s |
|---|---|---|
| Compact state, pages read by faults | 50 s, 69 s, at half the offered rate | 21.7 |
| **Pages requested when a sample finds one missing** | 0.9 s, 3.7 s | 12.5 |
| Pages always requested for 64 accesses after a miss | 1.6 s, 4.7 s | 14.4 |

**No limit**, at saturation, in versions of 100,000 changes on 8 cores:

| | Before, 7M rows | 7M rows, two runs | 70M rows |
|---|---|---|---|
| CPU per change | 4.8 µs | 3.3 and 2.9 µs | 3.7 µs |
| Slowest version | 0.21 s | 0.16 and 0.11 s | 0.20 s |
| Files after backfill | | 352 MB | 4,102 MB |
| Files after 10M, 10M and 20M updates | | 356 and 372 MB | 4,331 MB |
| Anonymous memory after them | 2,445 MB | 843 and 883 MB | 1,588 MB |
| Backfill, rows/s | 1.8M | 2.3M and 2.7M | 2.8M |
| Reload from the layers | 3.5 s | 2.2 s | 9.3 s |

Ten times the data costs 1.14 to 1.31 times as much per change.

## Wrong guesses

- I expected compact state to make a cached step much faster. It gained 1% to 24% in three runs
  (flink-comparison.md), and lost 10% in a fourth: cache misses were never the main cost.
- I expected anonymous memory to vanish. Allocators kept about 300 MB a worker after backfill, with mimalloc, jemalloc
  and glibc alike. Workers and compactors now use glibc for Arrow too, and trim it every 10 s. At 2.8M rows that took four workers
  from 985 to 623 MB, of which about 440 MB are the interpreters.
- I took backfill's steps of 32 MB a worker to be small. Under the limit they got a worker killed, as did steps of 1M rows, with
  800 MB of anonymous memory in each, probably because every worker gets all chunks of a replicated table. They are now 16 MB.
  At 17M rows, halving the steps also took backfill from 32 to 26 CPU-seconds.

## No checksums on the files

Every stored object has a checksum, and so has each block of the gateway's cache. These files have none. Of the ways in
which a cache goes bad, only the last can reach them:

| Cause | Outcome |
|---|---|
| A torn write, an old disk, or a file that is missing after a restart | No file outlives its process |
| A cleaner, a restore or an operator changes a file | There is no path to it, except through `/proc` |
| The device reports an error | SIGBUS ends the worker, and its standby takes over |
| The device silently returns other bytes for an evicted page | Wrong rows, which are then stored with a valid checksum |

The kernel evicts and reads pages without telling the process. A check would therefore have to run at every access, or
the worker would need a buffer pool of its own. CRC-32 of a page takes 0.96 µs here, and a whole change about 3 µs, in which
it reads several pages. A background scrub is cheap, but finds the damage after it may have been published. A buffer pool
would put a lookup and a pin into every kernel.

The block layer does see each read from the disk, so the check belongs there, where it costs nothing for cached pages.
The decision is to build none, and to state the requirement in docs/operations/cluster.md.

## Limits

- A step's temporary arrays cannot be evicted: about 500 MB a worker in backfill. So is 1 B for each row and each index entry.
- On a copy-on-write file system, a full disk can still end a worker with SIGBUS. It then reloads.
- Record files never shrink after mass deletes. The space is reused, and returns at the next load.
- The first start on a machine compiles the kernels for about 8 CPU-seconds.
