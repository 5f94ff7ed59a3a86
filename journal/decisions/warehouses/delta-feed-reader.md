# Delta Lake: own file reader, and key checks without state

## Problem

The connector needs chunks of one exact version, a feed that decodes like those chunks, idle polls that do
not grow with the log, and detection of duplicate keys, which Delta Lake allows.

## Reading files

The obvious design calls `DeltaTable.load_cdf` for the feed and `DeltaTable.scan` for backfill. I did not
build it. Reasoning: `scan` selects by predicate, not by file, so on an unclustered table each chunk would
scan everything; `to_pyarrow_dataset` exposes files but refuses deletion vectors and column mapping (seen in
its source). A file reader was therefore needed for backfill. With it, the feed is only a list of files with
weights, and one decoder serves both paths. The library's `scan` is the tests' independent reference.

An earlier prototype on the library polled an idle table in 3.5 ms at 15 versions and 10 ms at 255. Probing
the next commit file and fingerprinting the current one takes 0.7 to 1.2 ms at both lengths. The fingerprint
also detects a table that was recreated and is at the same version or a lower one.

The cost is a slower small commit: 78 to 93 ms at 16 versions and 116 to 128 ms at 256, against the
prototype's 8 and 59 ms with no consolidation or key check. The first version took 149 to 165 ms and 243 to
289 ms; a profile showed three DuckDB start-ups of about 27 ms each, and two now share a database. Those
runs were not alternated and the machine was shared.

## Duplicate keys

An append of an existing key looks like any insert in the feed. Options, by reasoning:

| Option | Why not |
|---|---|
| Check only within the feed | Misses that append, and later turns the removal of one copy into a delete |
| Keep all keys as connector state | Memory and stored state grow with the table |
| **Count added keys in the target version's files** | Chosen: no state, and updates and deletes cost nothing |

Netting all pending commits at once is what lets capture pass a duplicate that was removed again.

Local disk, three columns, two DuckDB threads, one run each on a shared machine:

| Rows | First key check | Backfill | Append, files pruned | Append, none pruned | Overwrite of every row | Peak RSS |
|---|---|---|---|---|---|---|
| 1M | 0.24 s | 0.35 s | 0.08 s | 0.18 s | 1.2 s | 724 MB |
| 10M | 1.5 s | 1.8 s | 0.10 s | 0.52 s | 15.7 s | 993 MB |
| 20M | 2.3 s | 3.2 s | 0.08 s | 0.78 s | 28.8 s | 1,001 MB |

## Replaying the log

At first the library replayed the log into metadata and file lists. A trace of its requests showed that each
list of files read the checkpoint and all later commits again, and the key check needs a list for each append.
The requests were also outside the query budget, and failed for good under a concurrency limit.

The second version used the library once per session, with more retries, and applied later commits itself. It
still exceeded the budget, and its test of 30 commits took 7.7 s under the limit. So the connector now reads
checkpoints too. The library writes only classic ones, so the tests write the other kinds, and use it as the
reference reader.

A table of 2,000 rates after 50 commits, on MinIO with 30 ms per request, three alternating runs:

| Commit | Requests | kB | Seconds |
|---|---|---|---|
| Append of one row | 73 to 9 | 102 to 9 | 1.00-1.48 to 0.37-0.65 |
| Update of every row | 19 to 7 | 110 to 48 | 0.77-0.99 to 0.25-0.40 |
| Overwrite | 23 to 9 | 101 to 44 | 0.97-1.39 to 0.26-0.43 |

Of the 12 requests saved on the update, by the trace: 2 come from the own replay, 4 from keeping a file's last
64 kB, which the Parquet reader fetched as the footer and then again as columns, 5 from keeping commit files
open, and 1 from a search that expects a single commit. Sharing those open files between threads needed a lock,
which the first version lacked: capture crashed about once a minute under load.

## Lookups and predicates

Statistics skip files and row groups. A lookup still reads a whole row group for a key, which the cost model's
bytes per row would hide, so only partition columns count as indexed.

The feed is not pruned. Reasoning: the key check needs every added key, or the later delete of an unseen
duplicate would remove its passing twin.

## One offset for several tables

The sum of versions looked sufficient, but is not (reasoning): a head taken after a commit to table A can be
matched by a checkpoint that has a commit to B instead. Heads and checkpoints now come from one sequence of
version vectors, taken under a lock.

## Wrong guesses

- I took every `add` and `remove` for a change of rows. But a table is a set of files, and writers have repeated
  actions (delta-io/delta pull request 3784). A file that an overwrite removed twice made the weights of its
  unchanged rows negative, which deleted them, and a repeated append hid a later delete. Actions are now compared
  with the files that the table had. That costs one more replay of the log when a session resumes with a backlog.
- I expected `delta.enableDeletionVectors` to make deltalake 1.8 write vectors. Its delete rewrote the file,
  so that property tests nothing. The tests write vectors themselves.
- I expected a disabled feed to lose changes for good. A commit without change files is fully described by
  its added and removed files, so capture is exact again once the feed is enabled.
