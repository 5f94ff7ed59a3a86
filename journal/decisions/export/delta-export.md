# Publishing a view as a Delta Lake table

Engines such as Spark and Polars should read a view without a gateway. At 40,000 changes/s, a commit every
30 s replaces 1.2M rows that are spread over all files, so rewriting the touched files means rewriting the table.
No Python library commits deletes as deletion vectors (deltalake rewrote a 33 MB file to delete 2,667 rows),
so Crossfeed writes the log itself.

## Who decides a commit

| Option | Verdict |
|---|---|
| Create `N.json` if it is absent, as Delta specifies | Distributed MinIO let a paused writer replace an acknowledged object in 1 of 200 keys |
| Check the lease before each write | A pause between the check and the write defeats it |
| **Fix the commit's bytes by a fenced compare-and-swap, then copy them to `N.json`** | Every writer of `N.json` writes the same bytes. Costs one more object per commit |

The first design put the exporter's epoch in each file name, as layers do. The table version is better: once
version C is committed, a file that was written for a version up to C and is not in C is dead, whoever wrote it.
That one rule collects replaced files and orphans, needs no tombstones, and is safe in a fenced process.

So checkpoints at first had no tombstones. The protocol requires them, though, and a `VACUUM` that skips the
protocol check would have deleted the files of retained versions. Now a checkpoint takes them from the previous one
and the commits since, which keeps them out of the state object of every commit. With uniform updates there is
one per file per commit: 1.4M for 2,000 files over 6 hours. A synthetic checkpoint of that size had 19 MB,
and took 1.5 CPU-seconds to read and write (one run). The table also has a writer
feature that no other client knows, and deltalake then refuses to append, optimize or vacuum, while all three
readers still read.

## Claiming the location

One run of the fault test with a paused exporter ended with a table that stayed at its first version, also after
every process had been restarted. Its logs were lost, so the cause comes from the code and from a forced
interleaving with the same symptoms.

An exporter wrote its marker, checked again that the location held nothing else, and deleted the marker if that check
failed. On S3 the checks before and after the write took 1.5 s each, because each asked for two missing objects. An
exporter that was paused there resumed after its successor's first commit, took that for another writer's table, and
deleted the marker that both shared. Every later exporter then refused the table as foreign. The test that pauses
an exporter before each write had missed it: its first pause was at the third write, and the marker is the first.

| Option | Verdict |
|---|---|
| Check the lease before the deletion | A pause between the two defeats it |
| Never delete a marker | Safe, but the loser of a race between two pipelines blocks a winner that restarts before its first commit |
| **Change the record's table id by a fenced write, then delete the old marker** | If that write succeeds, no successor has the old id or will get it |

The second check now looks only for other markers. So a successor can repeat it until the first commit, among its
predecessor's uncommitted files. Before, a crash right after the marker's write skipped it.

## Finding the row that a key names

| Option | Verdict |
|---|---|
| Scan each file's keys at each commit | Follows the table. Not built |
| Keys as extra Parquet columns | Readers would meet columns that the schema lacks. Not built |
| **A key file per data file, and the workers' `IndexedTable` over them** | 56 bytes per row in mapped files. Loading takes 0.12 s per million rows |

Ten times the rows left a commit's time unchanged: 2.2 to 3.5 s for 1M updates of 3M rows, and 1.9 to 2.9 s of
30M, where no file was due for compaction yet. The process peaked at 2.5 GB with 30M rows, which includes the
measurement's own data. After those runs the index was split in four, to pass one table's limit of 1.7 billion
rows. Deletion vectors are the one part that follows the table, since each is rewritten whole. Over six commits
on 30M rows, a commit grew from 19.0 to 21.4 MB.

Overlay references are not indexed. A patch is rare and touches at least 200,000 rows, which lie in nearly all
files, and those must be read anyway. Patching 3M of 30M rows took 3.8 s and 10.5 CPU-seconds.

## Keeping the layers

The coordinator collects a dead object after 5 s unless a connected reader pins it. A durable pin would survive
any outage of the exporter, but one that is left behind would fill the view's storage. So the pins are in the
table's record, and at first counted only while some exporter, also a standby, reported them. Losing a pin costs a
rewrite of the table, and 5 s without an exporter lost it, which a restart of the whole pipeline can take.

Now the coordinator also reads the records. A pin counts for `max_outage_seconds` after the next commit was due, and
only while the configuration names the export, so none is left behind. The default is one hour and not more, because
the commit that catches up holds the replaced rows' keys in memory: by arithmetic, up to 144M at 40,000 changes/s.

## Effect on the view

The exporter sends the coordinator only its pins, so it competes for cores and disk alone. On 10 cores shared
with the sources and the load, p99 lag was 0.62, 0.64 and 0.62 s without an export, and 1.14, 0.83 and 0.75 s
in windows with a new one. Each of those cost 13 to 16 CPU-seconds: the start, all rows, the keys and one
commit. An earlier run with windows of 35 s gave 0.60, 1.29 and 0.78 s without, and 0.70, 0.81 and 0.86 s with.
A lower scheduling priority was not tried, because a starved thread that holds the GIL would also stop the
lease's renewal.

## What the readers taught

- **Polars 2.2 ignores deletion vectors, with no error, if the table's path needs percent-encoding.** A table of
  100 rows gave 105 in directories named `a b`, `é`, `a%20b` and `a#b`, and 100 with `+=()[],@~&'!$;:*`.
  deltalake gave 100 in all. Polars joins the vectors to the files by path, and the two sides are escaped
  differently. Every test had passed, because pytest's directories have plain names. Such locations are now refused.
- ClickHouse has no NULL lists or maps, and fails on a date beyond the year 9999.
- Statistics leave out floats and decimals, which JSON may round, and widen timestamps to whole milliseconds.
- `S3ObjectStore` retries a missing object for 0.75 s, and each commit asks whether its log file exists. That
  was left, at one or two commits in 30 s.
