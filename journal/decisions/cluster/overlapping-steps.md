# Overlapping a backfill's steps, and the coordinator's cost for a version

## Problem

[At full size](../testing/where-the-time-goes.md) the backfill's join took 255 s against 70 s of CPU time. Reading, two hops of exchange, joining and writing followed each other, and 0.37 s passed between
steps, in which the coordinator had to read about 500 chunk headers and to commit. A live version cost the coordinator 31 ms of CPU in its commit alone.

## The backfill

| Option | Verdict |
|---|---|
| Send whole steps ahead, and let workers queue them | Row ids and hot keys of a step come from the results of the last. They would need reserved ranges and a delay of one step |
| Two versions on two replicas of each range | Doubles the state |
| Stage only the stateless part ahead, write behind, and commit in the background (chosen) | Which chunks a version loads depends on no result. `StageInputs` reads and exchanges them up to two versions ahead, and the commit waits for `FlushWrites` |

A plan is made ahead only if it differs from its parent in `loaded_chunk_counts` alone, which is checked by comparison, not assumed. It is limited to groups without a published view, because
a plan that is two steps old would delay the logs. If the scan is slower than the join, nothing is there to plan ahead, and the steps run as before.

Two things had ended every chain of versions after four, and would have drained this pipeline as often:

- **A merge was a commit of its own,** after which every replica had to synchronize. It is now the snapshot of the next version's node, which readers already accept beside added layers. It is committed alone only after a second without a version.
- **Standbys followed only between chains.** They now follow after each commit. A chain still ends after four versions if a range must move.

4.3M rows on three workers in 18 steps, with the full-size run's latencies added to the workers' objects (0.26 s a write, 0.11 s a read), in alternating runs on a busy machine:

| | Seconds for the join |
|---|---|
| Steps in sequence | 13.4, 14.8, 11.5 |
| Overlapped | 6.9, 7.9, 4.9 |

The three parts were not timed apart, and nothing was timed on many machines. A run with 13 workers, and one in which a worker was killed between two staged steps, were exact.

## The commit's requests

A commit writes the manifest's node, prepares, writes the copy, and applies. They stay in sequence.

| Overlap | Gain | Why not |
|---|---|---|
| Node and prepare | 5 ms | The store's one queue would wait for the node, and delay the served records by up to 16 ms |
| Node and copy | 16 ms | A node that starts applies a prepared commit whose copy exists, and would then name a manifest that may not |
| Prepare and copy | 5 ms | After a crash, a copy without its prepared commit looks like a restored backup |

The next step already runs during the commit, so these would shorten the lag by about 1%, and no cycle.

## The coordinator's CPU

`benchmarks/coordinator.py` runs a real maintainer and etcd against nodes that answer at once. Each shard reports five times a second. The figures are all of the process's CPU time, divided by its versions, from one
run each on a busy machine. A slower run has more reports for each version, which overstates the difference.

| Shards, workers, views, tables | Before: versions/s; ms | After | The record: before; after |
|---|---|---|---|
| 4, 4, 1, 1 | | 4.9; 17 | 1.0 kB |
| 4, 128, 1, 1 | | 4.9; 24 | 1.0 kB |
| 244, 4, 1, 1 | | 4.5; 66 | 36 kB |
| 244, 128, 1, 1 | 3.5; 137 | 4.8; 66 | 36 kB |
| 244, 128, 20, 4 | No result in 90 s | 3.8; 126 | 37 kB |
| 4, 16, 200, 30 | 2.5; 80 | 4.2; 48 | 24 kB; 7 kB |

So a worker costs about 0.06 ms a version, and a shard 0.2 ms, of which about half is the receipt of its report. What changed, with its share in a profile before:

- **Reports were 70% with 200 views,** mostly to merge each view's cursors from its tables. Equal cursors are now recognized by one comparison, and a periodic report is skipped after a commit's.
- **Cursors were repeated** for each table in the record, and for each view in the served record and the reports: 0.7 MB a version for 20 views of 244 shards. `storage/packed_records.py` encodes each distinct run once. The packed form has its own tag, since a
  reader that saw no cursors would take the view for one that is loading.
- **Scheduling was 13% with 244 shards,** mostly to derive the same mirrors again for each.
- **Checks of the catalog were 42%** in a running pipeline of 200 views. They now run when a phase changes, and otherwise for 1% of the time.

One view's record keeps all of its cursors: 36 kB, before etcd's client compresses it. Moving them to the manifest's nodes ([step 4 of format 3](../storage/format-3.md)) would cost each reader of positions an object
read, and all of the metadata commit was under 3% of the profile. It was not built.

## The number of ranges

It is one for each million mirrored rows, from 16 up to the number of workers, for the whole pipeline. A count for each group was rejected: groups with equal counts share one placement, so they would crowd the same
workers, and a new coordinator takes the pool's count from the replicas that workers announce. A small group beside a large one gets a single range, which already had a placement of its own. The threshold is reasoned, from 36 ms of fixed CPU for each range and version, and not measured.
