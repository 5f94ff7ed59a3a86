# PostgreSQL: partitions that leave or join a table

## Problem

Dropping, detaching, truncating or attaching a partition ended the shard's log. Every table of every view was
then compared with the source. Dropping an empty partition stopped a view for 5, 21 and 73 s at 1M, 10M and 30M rows.

## Options (reasoning; the last was built, and the second as its fallback)

| Option | Outcome |
|---|---|
| Store the partition's OID in each mirror row | Handles any partitioning. But stored mirrors cannot gain it without a reload, and every row pays for it. |
| A gap in that table alone | The server still scans all partitions, once per view. |
| A gap limited to the partition's key range | The server reads one partition. But capture restarts its session and reads each view's whole mirror from the object store, and the views are stale meanwhile. |
| Describe the event in the log (chosen) | A removal is a delete by a predicate on the primary key, and reads nothing. An attachment is that partition's rows as upserts. All views share both. |

The predicate exists because PostgreSQL requires the partition key in every unique index. It is a blind write by key,
so backfill, repair and partial mirrors needed no change: workers convert it to ordinary deletes.

## Wrong guesses

- The first design read an attached partition as soon as the catalog showed it. But the usual way to split a default
  partition deletes the same keys from it in the attaching transaction, and those deletes would have followed the rows.
  The read now waits until the log has passed the attachment.
- Replaying the log over the rows, as a backfill does, fails a published view at a partial update of a row that was
  deleted later. Ignoring the transactions that the snapshot includes has no such state.
- The catalog is ahead of the log, so today's bounds may not be those of a logged truncation: a default partition
  shrinks when a sibling is created. Bounds count as unknown until a checkpoint has passed the sibling's creation.
- The workers' scan of the partition key was expected to be negligible. Dropping an empty partition took 0.35, 0.55 and
  2.47 s at 300,000, 3M and 20M rows, at load averages of 50 to 160. In that run at 20M rows, dropping, truncating,
  detaching and attaching 2M took 2.83, 2.66, 1.41 and 2.93 s. Capture now checks every 10 s which partitions have an
  empty file, and dropping one took 0.30, 0.16 and 0.16 s on a less loaded machine.
- A partition with no row in the log is not empty for a backfill, whose chunks are ahead of the log.

## Inheritance

A parent's key is unique only within one table, so `tableoid` is appended to it as a hidden column. The log supplies
it from each message's header, and a child's removal is a predicate on it. Giving every table that column would avoid
the rebuild at the first child, but stored mirrors lack it and most tables never have a child.

A child inherits no primary key, and PostgreSQL fails the updates of a published table without a replica identity. So a
child without a key is refused, and never published.

## Zone maps

Workers first read the partition key of every stored row, which at 2 billion rows would read their whole state from disk.

| Option (reasoning) | Outcome |
|---|---|
| An ordered index on the partition key | Exact, but every row pays its bytes and every change its merge |
| A list of slots for each partition | Workers would need the bounds, which change with DDL |
| The minimum and maximum of each key column in 128 adjacent slots (chosen) | 1/8 B a row and column, and no stored format. It depends on the backfill's order, which is the primary key's |

An updated row moves to a new zone, and widens it. So a removal reads at most 128 slots for each such row, and narrows
the zones that it has read. A test counts the slots. The gain in seconds was not measured by itself.

## Not done

- A partition key that is text, or is unrelated to the primary key's order, is still scanned.
- Hash bounds need PostgreSQL's hash functions, and text ranges its collations. Both fall back to a table's repair.
- A partitioned [table without a key](../capture/keyless-tables.md) is refused.
