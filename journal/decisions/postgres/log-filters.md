# PostgreSQL: filtering the log

## Problem

For a view of 2% of the orders, a filtered backfill is small, and the log is nearly all of the egress. PostgreSQL
can filter it, but checks a column list or row filter against the replica identity only when the application
updates a row, and then fails that update.

## Options and measurements

Bytes per change for 60,000 random updates in 100-row transactions, with 3 of 12 columns used. One run.

| Option | Server to capture | Capture to storage |
|---|---|---|
| No filter | 239.3 | 8.07 |
| Column list | 82.1 | 7.19 |
| **2% of the rows, filtered in capture (the default)** | 239.3 | 2.60 |
| The same with a column list | 82.2 | 2.57 |
| Column list, and a row filter on the key | 2.3 | 0.19 |
| Row filter on another column, with `REPLICA IDENTITY FULL` | 9.9 | 0.17 |

Capture does not know whether an updated row passed before, so it must still forward the key, as a delete. The
server does know, which is why its filter also saves on the second link.

`filter_publication` is off by default. It makes only the lists and filters that are safe with today's replica
identity, but nothing stops a later `ALTER TABLE` from changing that. A capture beside the source gets most of the
saving without the risk.

## What went wrong

Omitting inserts looked harmless, because a row that begins to pass by a partial update is looked up. But when a
delete and that update met in one step, collapsing them dropped the update, as it must during a backfill, and the
row was lost. This was found by reading; 40 random views with filtered logs did not hit it. For a filtered table,
such an update now becomes a lookup.

## Changing a filter

A new filter is a new row in `pg_publication_rel`, which gap detection reads as "the table left the publication".
Accepting the new row in capture's stored state fails if capture dies between the `ALTER` and its next checkpoint.
So the `ALTER`'s own transaction records the succession in the publication's comment. The first checkpoint then
waits for transactions that began under the old filter, as it does for a new table.

A row that enters a row filter arrives as an insert without its unchanged out-of-line values, unless the identity
is `FULL`. So other tables with such columns get no row filter. Lookups add the publication's condition, because
they cannot compensate rows whose changes the log omits.
