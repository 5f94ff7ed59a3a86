# SUBSCRIBE, and the change data feed

Nobody could be told of a change: an alert had to poll, and a sink had to compare snapshots. The contract is rows of `version`
and `weight`, exact at each version, resumable after a restart and on another gateway, also with query nodes.

## Where the rows come from

| Option | Why not |
|---|---|
| The layers in the object store | A layer has only the keys of deleted rows, and nothing for a dimension's fan-out |
| The writer's change log of maintained results | It has only the columns that results read, as words, and leaves out large terms |
| A scan of `compute_delta`'s subsets, with an encoder of its own | A second copy of every type's text, of `char` padding and of row filters |
| **Each subset as a `TableVersion`, read by an ordinary `SELECT *`** | Chosen. It is 20 lines, and row filters and query nodes come with it |

A merge of segments puts a row in both subsets. Grouping in SQL would take 1.0 and 1.00, or two spellings of a `citext`, for equal,
and so hide an update. Rows are grouped by their wire bytes instead: in memory up to 16 MiB, and beyond that by hash partitions in a file.

**A trap.** Each subset depends on a node's layout of segments, and only their difference does not. If one replica answers for the removed
rows and another for the added ones, the moved rows do not cancel, and the sum is wrong. This was found by reading, before any test. So the two requests prefer one replica, each reply
names the two objects that it has read, and a mismatch is repeated. For the same reason, the result cache holds only the net delta, and never one side.

## Resuming

| Option | Why not |
|---|---|
| Keep old `TableVersion`s for `history_seconds` | Lost in a restart. Another gateway may have skipped that version. 3,000 versions hold their replaced segments and dimension arrays |
| Store the deltas that were sent | Nobody computes one for the time in which no gateway runs. They depend on the user's filter and time zone |
| **Load the old version from its manifest, and apply the later layers** | Chosen. One path for every case, and no memory between resumptions |

The price is a load of the view for each resumption, and one metadata write for each version of a subscribed view, which pins its objects.
Views without subscribers pay nothing, so a version that was only read from `crossfeed.positions` cannot be resumed from. Nor can one of an
earlier build, whose objects go with the build.

## Measurements

`python -m benchmarks.team`, with 1M rows of three columns, on 4 cores that the source and the client shared. The machine's load average was 60 to 140.

| Case | Result |
|---|---|
| First rows, one subscriber | 680,000 and 940,000 rows/s. The Python client's loop is part of that |
| A fan-out of 667,000 changes, from its commit | 2.5 and 3.7 s, or 180,000 to 260,000 rows/s. That includes the pipeline's lag, and netting before the first row is sent |
| Resuming over that fan-out | 2.7 to 2.9 s |
| Commit to subscriber, p99, on 100,000 rows with 10 commits a second | 0.51 and 0.78 s for one subscriber. 1.9 and 2.4 s for 100, when each encoded its own messages |
| The same, with a small delta's messages shared in each reader | 0.73 and 0.74 s for one. 0.90 and 1.6 s for 100, with the two readers at 36% of a core each. The load differed between the runs, so the gain is not exact |
| With two replicas of two shards, 500,000 rows | First rows at 780,000 to 930,000 a second, a fan-out at 190,000 to 230,000, and a p99 of 1.8 s for 100 subscribers. No delta needed a load |

## On an idle machine

Most of those misses were the load. Idle, the same code had a p99 of 0.41 s for 100 subscribers, and took the fan-out at 470,000 to 580,000 rows/s, or
300,000 to 440,000 with query nodes. Summing the weights was half of the reader's time. [Benchmarks](../../../docs/benchmarks.md#subscriptions-and-dbt) has the result of both changes.

| Change | Gain by itself, on the loaded machine |
|---|---|
| The hash kernel instead of Arrow's `group_by`, up to 16 MiB | From about 1,300 to 55 ns of CPU a row |
| Hash partitions instead of DuckDB, beyond that | None at 667,000 rows (350 ns), and from 440 to 320 ns at 6M. The checksummed file and the copies remain. It stays as the one method for both sizes |
| Find a fan-out's rows, however many of the dimension's slots have changed | The readers' CPU for the whole benchmark fell from 7.2 to 4.0 s, with smaller buffers for partitioning |

**Wrong guess: that the method of summing was the cause.** The profile showed comparisons of equal rows, where a fan-out should have none. `compute_delta` gave up above a quarter of
the slots, which suits an aggregate, so 2M rows were encoded and 1.3M canceled. The rows that it finds are now a bitmap, since their sorted addresses grew with the fan-out.

The first partitioning used a hash that depends on whether a batch has NULLs, so equal rows went to different partitions. The existing test found it. Encoding `COPY`'s text is now 40% of the time.

## The export's change data feed

`change_data_feed` writes `cdc` files from the difference of two versions' files and deletion vectors, so every kind of commit shares one
function. It is off by default, because a commit then reads each Parquet file that has lost a row: under uniform updates, the whole table. An ordinary commit reads none.
Where the old rows cannot be named, after a change of columns or a lost file, that commit switches the feed off. delta-rs then refuses to read across it, instead of returning too few changes.
