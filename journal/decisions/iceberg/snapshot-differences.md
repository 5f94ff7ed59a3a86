# Iceberg: the difference of two snapshots, not a replay of those between

## Problem

Iceberg has no change feed. PyIceberg 0.12 has no changelog scan, refuses equality deletes, and drops the fields of deletion vectors when it reads a manifest.

## Options

| Option | Verdict |
|---|---|
| Replay each snapshot's added and deleted entries, as Spark's changelog does | Needs every snapshot between two polls, and a separate rule for each operation, for rollbacks and for cherry-picks. One expired snapshot in the middle is a gap |
| Emit an equality delete on the key as a blind delete | Reads no data file, but is wrong when the delete is limited to a partition or names other columns, and cannot be undone for a rollback. It is the next gain for Flink's tables |
| Scan each new snapshot, and compare | Reads the whole table for each commit |
| **Compare the two sets of files** | Chosen. A row is live by its data file and the deletes that apply, so only files that one side lacks, or whose deletes differ, can give a change. One rule covers every operation, in both directions |

The weighted rows go through Delta Lake's consolidation and key check, which moved to `sources/lake/` with the Parquet reading and the pruning.

The one shortcut is a `replace` snapshot whose parent is the cursor's. The specification says that it keeps the rows, and it is the commit with the most bytes.

## Positions

`last-sequence-number` never goes down, but it counts branches, so `wait_for` would have returned before an audited branch was published. The current snapshot's
number is used, and a rollback raises the generation, without a repair. Format version 1 has no numbers, and is refused.

A sum of numbers, as for Delta Lake, misses rollbacks and schema changes. A plain counter restarts below a head that an earlier session gave out. The offset is
therefore the larger of a counter and the last commit's time. The clock decides nothing: a wrong one leaves only the counter.

## Found by the tests

- A position delete without path bounds made every file of its partition a candidate, and an equality delete that could not match then forced a full read of each. Deletes are now
  filtered by their statistics before the two sides are compared.
- PyIceberg's writer stores a NULL list of structs as an empty list. The first suspect was this connector's projection.
- PyIceberg imports the class that a table's `py-io-impl` property names, sets no HTTP timeout, creates a missing SQLite file, and asks Amazon for a bucket's region even with another endpoint. `catalog.py` prevents all four.
