# Repair: in place, as one version

> Superseded in part by [Bad values, bad keys and gaps stay local](local-source-errors.md).

## Problem

A `LogGapError`, or a `DataError` from DDL or from a value, left the views stale for good. The hints told the
user to start again with empty storage, which is the nine-hour reload that the product exists to avoid.

## Options (reasoning; only the last was built)

**Repair as a rebuild.** Freeze the builds, plan new ones, seed them from the old mirrors and add the
differences. It reuses the swap, but its cost follows the view and not the damage: every row is joined again,
workers hold two builds, and gateways load the view again. For comparison, building a four-table view of 10M
rows from mirrors later took 38 to 52 s, and the whole repair in place took 14 s.

**Write the differences into the log as one transaction.** The scheduler would need no change. But the
differences must precede the new log, which has to be stored and acknowledged while they are computed. And views
stand at different positions with different columns, so no single set of differences fits them all.

**In place, per build (chosen).** A build whose cursor is in an abandoned generation records a numbered request
and stops committing, so its manifest is a fixed base. Capture stores the differences from that base as a
backfill. The scheduler runs them, and the new log up to the point where they are exact, as one version of
several steps, which it could already do for a large transaction. Readers never see an inexact state, so the
gateway needed no change.

The hard cases then need little code:

| Case | Why it holds |
|---|---|
| Crash | The new generation and the request are durable. An unfinished comparison is dropped and started again |
| Second gap | Capture drops all differences. The build has not moved, so the same request is served again |
| Gap during a backfill | The scan ends with its stored chunks. The build loads them, finds its cursor in an old generation, and asks for repair |
| Views at different positions | Each has its own base |
| Several shards | One version applies all pending repairs |

A rebuild remains for the case that needs a new plan: a column with another type.

## Figures

0.1% of the rows updated or deleted after the log was broken; all results checked against the oracle, Delta's
by count and sum. One run each, on a machine with a load average of 50 to 100.

| Source | Rows | Load, bytes | Repair, bytes | Share | Seconds |
|---|---|---|---|---|---|
| PostgreSQL | 100,000 | 4,720,793 | 64,160 | 1.4% | 2.8 |
| PostgreSQL | 10M | 469,724,627 | 4,231,227 | 0.9% | 14.4 |
| MongoDB | 30,000 | 464,572 | 32,506 | 7.0% | 3.0 |
| MongoDB | 3M | 44,510,731 | 673,003 | 1.5% | 54.2 |
| Valkey | 1M | 43,164,794 | 43,088,541 | 99.8% | 13.8 |
| Delta Lake | 10M | 138,432,363 | 138,658,062 | 100.2% | 11.0 |

Valkey's connector rescans on a full resynchronization, before capture sees a gap. The scan has since become
smaller; [scan.md](../valkey/scan.md) says why checksums cannot skip its pages.
Delta Lake has no server that could compute one.

## Values and expressions

A log that holds every write keeps a bad value after its correction, so a retry from the checkpoint cannot
succeed. Such an error is treated as a gap. The comparison then fails on the same value, and only that backfill
is suspended: the log goes on, and shows when the table changes. A busy table always changes, hence the
exponential backoff.

For a failing expression the coordinator doubled its step size up to 16 times, but still read at most 500
segments, which is 100 s of log, and never combined a chunk with the log. Now the retry nets up to 256 MB per
shard, previews the log during a load, and falls back to repair. Carrying errors as rows in the engine would need
no limit (reasoning); it touches every operator, and was not built.

## One comparison for all views

At first each view's mirror was compared on its own, so the source scanned the table once for each view. Options, by
reasoning:

| Option | Problem |
|---|---|
| Use the differences of the view with the most columns | No view need have all columns, and all must first drain the log to one position |
| One query with a sum for each view's columns | The server hashes each row once per view, and hashing is most of its cost. Three connectors change |
| **Merge the mirrors in capture** (chosen) | Capture reads every mirror one more time, a partition range at a time |

Mirrors of one table are partitioned alike, so they can be joined by key in bounded memory. Keys on which they disagree
are deleted first and left out of the sums, and the source then supplies them. The result is one sequence of blind
writes. The builds' repairs name the same stream, so neither the records nor the scheduler changed.

Builds notice a gap a moment apart, and a new request restarts capture's session. A small table could finish in
between, so capture waits for the builds whose records show that they will ask.

## DDL that changes how a table is decoded

A new column type, key or table identity used to start a new log, since the old one could not be decoded. But no view
reads a table's changes before its gap. So the next session skips them, and takes the table up as a new one, with the
waits that adding a table already had. The first guess was that this sufficed. The rebuilt view still compared all of its
tables, because a build without a version had one start for the whole shard. Each table now has its own.

A trial with the command then showed that views which did not read the retyped column were repaired too. Only new
builds read the new type, so that column now counts as an added one, and there is no gap at all.
