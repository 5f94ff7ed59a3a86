# PostgreSQL: wrong results found by a second reading

## Problem

The connector passed its tests, so the remaining errors were ones that raise nothing. Each case below was
predicted from how the server works, and then shown by a test that failed before its fix.

| Case | Result before | Fix |
|---|---|---|
| A chunk's `COPY` waits for a harmless table rewrite, such as adding a column with a volatile default | The chunk had 0 of 100 rows. `COPY` takes its snapshot before its lock, and a rewrite is not MVCC-safe. | Lock first, in the same transaction |
| A file system snapshot is restored, and then written past the checkpoint | Accepted: same cluster, timeline and slot | See below |
| A URL with two hosts leads to a promoted standby while the old primary still streams | A chunk came from the other server | All connections of a session must see one postmaster start time |
| A partition is created unlogged, loaded and made logged | Accepted as empty | A new partition with rows must still have its first file |
| The primary key is dropped, a duplicate is inserted and deleted, and the key is added again | No error, although the delete removes the only stored row | Compare the constraint's OID |
| A migration gives a column's name to a new column, and is rolled back | No error, although the log had the other column's values | After a used column's catalog row changes, check its index in Relation messages |
| An enum value is renamed, and renamed back | No error, although a chunk could have read the other label | Compare the `pg_enum` row's xid |
| Rows that the log omits are removed again before the next catalog reading | Wrong at the positions in between | No checkpoint until the log has passed the reading |

All but the first three need several statements between two catalog readings. One transaction or one outage is
enough for that.

## Restored snapshots

The resume token now has the last Begin message. If the slot has not confirmed the checkpoint, the server is asked
for its last Begin message before it. Options, by reasoning:

| Option | Problem |
|---|---|
| Any slot behind the checkpoint is a gap | That is normal after a crash or a failover. |
| Start the stream earlier and compare | It sends the transaction again, which may have millions of rows. |
| `pg_logical_slot_peek_binary_changes`, filtered in the server (chosen) | The server decodes the unconfirmed part twice. |

## Rejected as too eager

Raising a gap whenever a used column and any other column change together would cover renames with no look at
the log. It would also repair after most ordinary migrations (reasoning).
