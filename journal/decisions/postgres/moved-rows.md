# PostgreSQL: key updates with unchanged TOAST values during backfill

## Problem

An update of the key omits large unchanged values. If the row moves from a chunk that is not yet read to one that
is, no chunk and no change has them.

## Options

| Option | Outcome |
|---|---|
| Require `REPLICA IDENTITY FULL` | Not allowed: default table settings must work. |
| Read the value by its new key when the move is decoded | Not built. A row that moves continuously is never found, and each lookup raises the position from which the table is exact (reasoning). |
| Write NULL, and later write the missing columns from a held snapshot | Built first, and passed the tests. Replaced after review: views share the log, so a view that is already exact would show the NULL while another view backfills. |
| Leave the log unmodified, and later upsert the whole row from a held snapshot | Chosen. The upsert has no effect on an exact consumer, and only keys are stored. |

The snapshot is taken once the log has passed every chunk. Each row's key is followed through the changes that the
snapshot sees, and values from the other changes are applied on top. This ends in one round under any traffic:
`test_backfill_ends_while_toasted_rows_keep_moving` moves every row in every transaction.

The stored keys are rewritten whenever they change, and the affected rows are tracked with Python objects. A key
update of millions of TOASTed rows during backfill would therefore be slow. It was not measured.

## Visibility at the start of backfill

A chunk must include every commit up to the start checkpoint, and a logged commit can still be invisible. Waiting
for all open transactions would let one idle transaction block backfill. Instead the snapshot from each catalog
check identifies the streamed transactions that are still invisible, the resume token lists them, and planning
waits for exactly those.
