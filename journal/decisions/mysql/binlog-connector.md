# MySQL: layouts that hold from a known position, and repair for the rest

> Superseded in part by [the proof of continuity](continuity.md) and [the wait for replicas](replica-wait.md).

## Problem

With stock settings a row event has types but no column names, the log has DDL only as text, and the server sends a transaction before
InnoDB commits it. The PostgreSQL connector's 50 DDL bugs came from inferring what a late log meant, so this one infers as little as it can.

## Which columns a row event has

| Option | Why not, or why |
|---|---|
| Parse all DDL into a schema history, as Debezium does | A grammar for two dialects and every `sql_mode`. Its parse failures are that tool's most reported stall |
| Read the current catalog for each table map, as the Python library did | Wrong whenever the log is late: two `int` columns that swap names are silently swapped |
| Require `binlog_row_metadata = FULL` | Not stock in either server, and it repeats every column name in every transaction. It still says nothing of `TRUNCATE`, `RENAME` or `EXCHANGE PARTITION` |
| **Read the layout and the log's head under one metadata lock** | Chosen. DDL is logged under an exclusive lock, so the layout holds from exactly that head. Any DDL outside a short list removes it, and is a gap until the head of a new reading |

The list (`log/statements.py`) is what migrations do most: add a column, drop an unread one, add or drop an index. It is followed only if the text has
nothing that depends on the session. Each table map is also checked against the layout's column count and types, so a miss in the list is most likely a gap too.

A wrong guess: that the flag `LOG_EVENT_THREAD_SPECIFIC_F` marks only statements on temporary tables. Both servers set it on every `DROP TABLE`, so dropping
`items` in another database repaired ours. The flag now only forbids following a statement, and names are still resolved.

## When a commit is visible

A backfill from position P needs every commit up to P to be visible. Semi-synchronous replication without a replica stops a commit between the log and
InnoDB for as long as a test likes, and the event has been sent by then.

| Option | Result |
|---|---|
| Locking reads for chunks | Exact, but blocks the application's writes |
| Require GTIDs, and compare with `gtid_executed` | Not stock |
| `Ongoing_anonymous_transaction_count` is 0 | Never under load |
| `information_schema.innodb_trx` | Cached until nobody has read it for 100 ms |
| **List the committing transactions once, and wait until those have ended** | Chosen: `gtid_owned`, or without GTIDs the Performance Schema, which is on by default. MariaDB reports its visible position directly |

It costs one query for each batch with GTIDs, and four without.

## Whether the log is still the same

`RESET BINARY LOGS` and a restore reuse file names, offsets and even GTIDs. So the same server resumes one event early, and that event's CRC and the file's creation time must
match. GTIDs are used only for another server. Falling back to them on the same server would skip transactions after a reset.

## XA

A prepared transaction is in the log before it is decided. Its raw events wait in the resume token. Dropping them at a restart and repairing was simpler, but
a repair opens a new session, so under steady XA traffic it would never end.

## Cascades

InnoDB runs them below the log, until MySQL 9.6. A delete by a column that is not the key cannot be expressed as a change, and a repair after each
parent's delete would keep the view stale. They are refused, and only if they can change what the views read. `information_schema` hides foreign keys
from a user with only `SELECT`, so they are read from `SHOW CREATE TABLE`.
