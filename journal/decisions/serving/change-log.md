# A log of changed rows for maintained results

## Problem

[Maintained results](maintained-results.md) computed each update from two versions. That reads few rows, but its fixed cost follows the
table: two plans over all segments, a page table for each side, a search for each changed dimension key, and a call of the kernel for each block
with a deleted row. It averaged 37 ms at 40M rows. A query node has 286M rows and must answer 130 repeats a second on four cores. Every
result also repeated the same search: a changed rate costs a scan of all carrier slots.

## Options

| Option | Outcome |
|---|---|
| Cache the two-version delta in each reader | Results are at different versions, so few would share one, and each reader would search again |
| Keep results at the gateway, and send it each version's signed rows | The only way to 2 ms in all for a sharded repeat. It needs a second protocol and results of all shards in each gateway. Not built: [top groups](top-groups.md) removed the large results that it would have helped most |
| **The writer appends flat signed rows, of only the columns that results read** | Chosen. The log is a small table, so the scan's own conditions, keys and kernel run on it, with the sign as one more key |

The earlier entry rejected a log because it would delay versions, gather unread columns and not serve old transactions. So a thread appends it after
the version is published, it has only the columns that results have asked for, and an old transaction reads it with the signs swapped. The
two-version delta remains for what the log lacks: strings without a dictionary, keys with several matches, and terms of over an eighth of the rows.

| Detail | Why |
|---|---|
| Fact rows are bound to the *old* dimensions, and a changed key rebinds the *new* fact rows | A row that is inserted and deleted within a version then cancels out, and merges never enter the log |
| One stream for each dimension | A result that reads no rate skips the rows of a changed rate. A rate card only ends the log of that dimension's columns |
| Segments are merged in eights | A result that is 50 s behind reads about 15 segments, and not 200 |
| A reader keeps its own copy of a small result, with the lowered request | A repeat is not planned on the table, and asks the writer once in 16 s. Query nodes send equal fragments to one reader |
| A logged result pins no version | A pin held 6 MB of dimension arrays, and a version of the log takes under 0.2 MB |

## Extrema

A value that is added and removed between two reads must not become the maximum. So the log is grouped into counts of each value, which are
netted first.

`min(rate)` has its extremum in thousands of rows, of which nearly every delta removes one. In the first measurement, single such repeats took 80 to 785 ms at 60M rows, where
others took 4. An extremum now has a lower bound on its rows. When that reaches 0, one selective scan counts them. Keeping each group's whole multiset
would also work, but costs 2,000 cells a group in every update. If no row is left, the next scan reads only the 1/256 of the words below the lost one, which zone maps find for `max(created_at)`.

## Rollups

A rollup was copied whole for each query. Now the query selects its groups from the rollup as it is, and updates only those from the log.

A range of an exact number, such as `amount * rate > 162`, is lifted to at most 256 buckets of a power of two, and a scan reads the one bucket at the edge. Such a rollup keeps its condition
on time, since days times buckets would be millions of groups. A query offers both forms, and the one whose remaining conditions recur is built.

## Measurements

Single runs in one process, at a load average of 50 to 240 on 32 cores, which inflates CPU times. They simulate one of 21 query nodes: 170 queries
and 7,200 changes a second. The changes were not measured apart, and nothing was measured at 286M rows. `--disable uses_change_log` of `benchmarks.query_mixes` gives the old path.

| Fair dashboards without keys by customer, 60M rows, CPU ms of the scan | Median | p99 |
|---|---|---|
| A repeat, from the reader's copy | 4.4 | 12.5 |
| The same from two versions, at 40M rows ([before](maintained-results.md)) | Mean 37 | |
| Appending a version to the log, in the writer | 18 | 340, with the first indexes |

The profile of a repeat is flat: planning on the log, assembling the program, and converting the groups to Arrow and back. So 2 ms is missed, and the next step
is to keep the compiled program between versions. That needs bounds which do not change with each version.

With the later changes, the mix `refreshes` on 30M rows took 19 ms a query in all, 11 at the median and 165 at p99. Builds were 18% of that, lost extrema 5% (before the
search near the lost value), and 57% of the queries were scans too small to keep.

## What remains

A rate card ends the log for `rate`, so every result that reads it scans again: by arithmetic, 19 CPU-s on a full-size node. Sums that are linear in a dimension's column
could be kept by slot, with the dimension applied last.

## Mistakes

- The log's thread read a cached property of a version while the writer's thread pickled that version, which ended the gateway with `dictionary changed size during iteration`.
  No test had both threads and a publisher. Shared objects now pickle a copy of their attributes.
- Readers first waited for the log in the writer's pool of eight threads, in front of every other call. The reply is now sent by the future's callback.
