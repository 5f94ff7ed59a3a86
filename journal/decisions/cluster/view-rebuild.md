# Building a view from other views' mirrors

> Superseded in part by [One copy of the definitions, and metadata of any size](definitions.md).

## Problem

A new or edited view scanned all of its tables again, although other views held the same rows. The
configuration was read only at start.

## Where the rows come from (reasoning)

| Option | Verdict |
|---|---|
| Workers read the donor's layers directly | A step must be bounded, but a piece covers a whole range, so each step would read all deleted keys again. The donor must stay pinned for the whole load, across coordinators |
| Capture copies the mirror into chunks | Capture may be across the billed link |
| The compactor writes segments that the new build owns (chosen) | One pass, a short pin, and the load path is that of chunks |

With one donor the replay starts at the donor's cursor, so starts became per table. Capture then needs no
backfill and no new session, and a donor that has stopped on an expression is still exact.

## A new column

The first idea was to load the donor's rows with NULL in the new column, and then apply partial upserts. It was
dropped before it was built. Every view row would be written twice, and expressions would see a NULL that the
source never had: `CASE WHEN kind = 'text' THEN NULL ELSE value::INT END` fails for good if `kind` is the new column.
So the compactor joins the donor's rows with the scanned columns by key. The same join combines several donors.
Its weakness is that each range reads all of the scanned chunks, which grows with the number of ranges.

Two conditions came out of the argument in `sources/base.py`:

- The donor must have reached the start of the column's backfill, since the log lacks the column before it.
- The backfill must not end before the copy. PostgreSQL's connector completes key changes with unlogged values only
  during a backfill, and replaying such a change over a later copy would lose the row.

A donor that cannot meet the first, or whose log was not kept, is copied anyway with a cursor in generation 0. That
is a gap like any other, so repair finishes the job.

## Mistakes

- A table's digest covered its whole configuration section, so declaring one more MongoDB field froze every view of
  that collection. Digests are now per column.
- The donor's cursors and manifest were read from its record at two moments, and a commit in another thread could
  fall between them. Found by reading, not by a test.
- Sorting a capture's columns, so that their order does not depend on the views, broke repair, which passed the
  mirror's rows in plan order. The end-to-end tests caught it.
- The predecessor was paused as soon as its successor was exact. A copy is exact at once, long before it has caught
  up, so the pause now waits until the successor has reached the end of the logs.
- The first test of "no rows are read" bounded the proxy's byte count, which also grows with the time that heartbeats
  run. It now reads the servers' statement logs.

## Reload

| Option | Verdict |
|---|---|
| Restart the coordinator and the captures | Each waits 3 s for its lease, more than the 2 s that lag may rise |
| Every child reads the file on SIGHUP | A child that crashes later would read a file that was refused, and its exit code stops the pipeline |
| The supervisor checks the file and pipes it to its children (chosen) | Also keeps passwords off the disk |

## Figures

10M orders and 3M shipments at 6,550 changes/s, two workers, on a machine with a load average of about 100. Windows
without and with a new four-table view alternate. Lag is that of order commits in the existing view.

| Window | Seconds | p50 | p99 | Maximum |
|---|---|---|---|---|
| Before | 20 | 0.42 | 0.76 | 0.82 |
| New view | 37.6 | 0.47 | 1.44 | 1.61 |
| Before | 20 | 0.44 | 0.94 | 1.06 |
| New view | 43.5 | 0.55 | 2.18 | 2.41 |
| Before | 20 | 0.47 | 0.78 | 0.82 |
| New view | 52.3 | 0.70 | 2.53 | 2.76 |
