# PostgreSQL: detecting DDL without event triggers

> Superseded in part by [PostgreSQL: partitions that leave or join a table](partitions.md).

## Problem

A rewrite by `ALTER COLUMN TYPE ... USING`, a detached partition or a table that leaves the publication changes
a table's contents with no message in the stream. No checkpoint may pass such a statement.

## Options (reasoning, except where a test or figure is named)

| Option | Outcome |
|---|---|
| An event trigger that emits a logical message | Exact position, but needs a superuser and runs inside the application's DDL. |
| Comparing Relation messages | Kept for the tuple layout. It misses a rewrite to the same type, and arrives only with the next row. |
| Polling the catalog on a timer | A checkpoint can pass the DDL between polls. |
| Reading the catalog after the log, before each checkpoint | Chosen. 0.7 ms for one table on loopback, and 25 ms for 1,000 partitions. The server sends the rows only if their digest changed. |

## What makes the comparison sufficient

- **Reverted changes.** Leaving and rejoining the publication gives a new `pg_publication_rel` OID, and
  reattaching a partition gives a new `pg_inherits` xmin.
- **A commit that is logged but invisible.** With an absent synchronous standby the stream passes the DDL while
  the catalog shows the old rows. Those rows have an `xmax`, so the checkpoint waits until that transaction has
  aborted or is visible. Waiting for any exclusive lock would be simpler, but would stall the shard for the whole
  of a `VACUUM FULL`. `ATTACH PARTITION` updates no visible row, so partitioned tables also check `pg_locks`.
- **Rewrite or `VACUUM FULL`.** Both replace the file. Only the rewrite updates the column's `pg_attribute` row,
  with one exception: `VACUUM FULL` also clears a column's stored missing value. Two more facts separate them.
  A rewrite replaces the TOAST table's OID, and it recreates the column's default.
- **New or attached partition.** Creating partitions is routine and must not stop capture. `ATTACH` updates every
  user column's catalog row, so a column with the same `xmin` and `cmin` as `ctid` shows that the table was
  created as a partition.

Partitions are published as themselves. Through the root, truncating one partition sends nothing, and in the
catalog it looks like `VACUUM FULL`.

## Found in review

The first version compared only two catalogs. It could not see an enum value that was added, used and renamed
while no session ran, so labels in the log are now checked against the catalog. It also missed a partition made
unlogged and logged again. The TOAST table's OID showed that, but only if there was one and no column had
changed.

Since a false alarm costs only a repair, a partition's new file now counts as harmful unless it is proved
harmless. `TRUNCATE` must stay captured, so it needed a proof without a TOAST table. Options, by reasoning:

| Option | Problem |
|---|---|
| Publish each partition by name, which makes PostgreSQL refuse `SET UNLOGGED` | It takes ownership, blocks a migration, and is too late for a new partition. |
| Match the `pg_class` row's xid with a truncation in the log | `TRUNCATE; SET UNLOGGED; COPY; SET LOGGED` in one transaction matches too. |
| Consecutive file nodes of the table and its first index (chosen) | Another backend's OID in between is a false alarm. |

No checkpoint is given until the log has passed that truncation, because it could hide an earlier unlogged write.
