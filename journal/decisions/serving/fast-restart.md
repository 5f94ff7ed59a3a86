# Starting a large node without waiting for its index

## Problem

A node with 500M rows took 22 s to restart, most of it for the key index, and 113 s with an empty disk
([the serving store](serving-store.md)). The targets are 10 and 30 s. The index was also built again, in the writer's thread, at
each 29% of growth, which stopped versions for as long.

## Options for the index

| Option | Cost at 500M rows |
|---|---|
| Save it with each checkpoint | 3.5 GB written every minute, since updates touch all of it, and a pause for a consistent copy |
| A sorted index in each segment | Immutable, so it could be saved. But each deleted key would probe 1,000 segments |
| **Build it in the background, and scan for deleted keys meanwhile** | One pass over the key columns for each version, through a bit filter of the deleted keys |

The build works on one frozen version. At its end, the difference to the current version is read from the segments and
their bitmaps, so there is no log of changes, and merges go on. Growth uses the same build, while the old index stays in use.
That takes 7 more bytes a row meanwhile.

A bulk load keeps no index at all. It would outgrow one every few batches, and one thread fills it.

## Following a backfill

With 2B orders, query nodes trailed the backfill by over 100 s, at 1.2M rows/s on 1.1 of 8 cores. Batches of 64 MB were too small for
the threads of a load, and reading, folding and indexing ran in one thread. A batch now has a segment for each thread, and the three
stages overlap. Folding two batches at once left a third of the CPU time in two threads, so each worker's range is folded by itself.

## The bucket

A checkpoint's files are copied under their own random names, which a restored node keeps, so each is uploaded once.
Naming them by checksum was rejected: it is not cryptographic, and a collision would serve other rows.
Replicas have different slots and segments, so their files cannot be mixed. One uploads, and another takes over after three
saves without a new description. There is no lease, since the worst outcome of a race is a load from the layers.
A node fetches all files before it starts, because the uploader deletes those that two later copies lack.

Files are still read and verified, not mapped. Mapping would save the copy, but a page that the kernel evicts would come back unchecked.

## Bytes a row

A join key, its slot, and often the hidden key hold the same numbers. While a dimension's keys are dense integers, each is now its
own slot. Columns of a segment that differ by a constant then share one buffer, with different bases, and the kernel is unchanged.

## Large dimensions

The kernel gathers from a dimension with one load, so the array must be contiguous. Pages would add a second load to every row of
every scan. Remapping unchanged pages would make each reader fault them in again for each version. Instead, the memory of a
version that nothing refers to any more is brought up to date by replaying the changes since.

## Measurements

One run each, on a machine with a load average of 80 to 180 on 32 cores. **The targets of 10 and 30 s at 500M rows were not measured.**

| Measure | Before | After |
|---|---|---|
| Bytes a row in segments, keys in time order; shuffled | 35.8; 38.8 | 27.8; 29.8 |
| Finding 12,500 keys by a scan, ns a row | | 9.5 with 32 filter bits a key, of which 3.3 in the kernel. It now has 256 |
| Building the index at 4M rows, ns a row | | 63 |
| 50 changes in a dimension of 20M rows, CPU ms a version | 5.2 | 1.9 |
| Following 23M rows: CPU-seconds | 41 | 32 to 35, with the interpreter lock held for at most a fifth of the time |
| Restart with 21M rows and 1.1M later changes, the writer's CPU-seconds until it answers | | 13, of which about a quarter is the background index |

The key index still takes 7.2 bytes a row, so the target of 25 is missed. The rest is `created_at` (5), the shipment's id (4.8), `amount`
and the customer (4 each, where 3 would have no vector loads), and 7 in shipment columns and keys that are stored also for the 70% of rows without one.
A restart's serial part is imports and kernels, loading the dimensions from their layers, and the later versions.

Later, `benchmarks.restart --rows 21000000 --cores 4` on a loaded machine answered after 32 s from the layers, after 13 and 16 s from the local checkpoint, and after 16 s
from the bucket's copy, with 29, 15 and 20 CPU-seconds in the writer. Of a restart's samples, the background index had about a quarter, and reading the 360 later layers and the saved files a sixth each.

## Mistakes

- The copy was first fetched wherever a table is loaded. A served view that reloads is published without catching up, so it would have
  shown the copy's older version. Only a hidden table may start from a copy.
