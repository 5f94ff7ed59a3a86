# A ClickHouse table that changed back hid its change from a poll

> Superseded in part by [One busy ClickHouse Log table held its joins](busy-log-table-held-its-joins.md).

Replaces [clickhouse-table-changes-back-first-attempt.md](clickhouse-table-changes-back-first-attempt.md)

**Problem:** A writer cleared a flag in one table, reloaded another, and set the flag again. 4 of 41 `fresh` versions joined the set flag with the
half-loaded table. The proof that states had coexisted took equal rows in two reads to mean no change in between. No number of repeated reads repairs
that: it needs something that never returns to an earlier value.

## What the server offers

Tried on the 26.12 engine.

| Candidate | Result |
|---|---|
| Active parts, or the virtual column `_part`, which needs no grant | Returns to its value after an insert and a `DROP PARTITION`. `_part` and `_part_data_version` also miss a lightweight `UPDATE` |
| All rows of `system.parts` | `DROP PARTITION`, `DROP PART`, `MOVE`, `DETACH` and `TRUNCATE` leave inactive parts, and an `UPDATE` adds a patch part. Chosen, with `system.mutations` for those that are applied on the fly, and the table's UUID and definition |
| `system.tables.parts`, which needs no grant | A count, so the cleanup of old parts can cancel a write |
| `OtherQueryTimeMicroseconds` and `system.processes`, as proof that no DDL ran | Not built. They are server-wide, so any `SET` or a long `OPTIMIZE` would hold every join |
| A query's shared lock | Delays `TRUNCATE` of the Log family, which has no mutations. So such a table is append-only during one query, and equal rows are a proof there |
| Anything for `Memory` | Nothing. Its mutations ignore the lock and leave no trace |

A wrong guess: the first experiment showed no inactive part after a drop, which seemed to rule out `system.parts`. The embedded engine has
`old_parts_lifetime = 0`, and a server has 480 seconds. The tests set it.

## The design

Separate queries for the markers would need a pause as long as the scans, and would hold the busy tables that work today. But the server evaluates scalar subqueries
during analysis, in the order of the text, which is also when it takes snapshots. So one query has markers, snapshots, markers, and only then scans. One table of a view
need not be constant, because its snapshot defines the moment. That admits one `Memory` table, or one that is never quiet. Two `Memory` tables fail closed, as an error of their pair.

The earlier attempt put every table's diff into that query, and took 25.6 s for 20 tables. Now it has only digests, and a diff for each table whose digest
has differed in this poll. It replaces the second reads of the other tables, so it was not worth telling the connector which tables are joined.
Each query decides all pairs anew: proofs of pairs from different queries do not add up to a proof for three tables.

A stock server needs a grant for both system tables. A failure of this query therefore holds only the views that read several tables.

## Cost

Tables of 100,000 rows, on two cores of a busy machine. The ranges are over three alternating runs and, for an insert, the first, middle and last table.

| Poll | Queries before | After | KB received before | After | Seconds before | After |
|---|---|---|---|---|---|---|
| 2 tables, idle | 4 | 4 | 4.1 | 4.1 | 0.07-0.08 | 0.07-0.08 |
| 20 tables, idle | 40 | 40 | 41 | 41 | 0.63-0.76 | 0.65-0.71 |
| 2 tables, one insert | 6-8 | 7 | 11-13 | 16 | 0.14-0.19 | 0.22-0.25 |
| 20 tables, one insert | 42-80 | 43 | 48-86 | 62-63 | 0.72-1.52 | 0.97-1.12 |
| 2 tables, 21-25 inserts a second, means of 15 polls | 19-21 | 14 | 55-65 | 65 | 0.60-0.67 | 0.58-0.64 |

No poll of 90 under 6 to 25 inserts a second was held, before or after.

With a writer that set and cleared a key in two tables at about 20 statements a second, for 14 s on each of three pairs of engines, 4 of 240 polls were wrong before.
Afterwards none of 116 was, and one was held. Those tables had one row, so the added query halved the rate of polls that have no interval.

## What remains

The server leaves no trace of two `EXCHANGE TABLES` or of `KILL MUTATION`, nor of a part that is inserted and dropped where dropped parts are deleted at once. Both halves must
fall between the two markers, while the other table changes too. For replicated tables that is assumed, since the tests have no Keeper.

**Tests:** `tests/sources/clickhouse/test_alignment.py`. Its query calls a URL between the markers, whose handler makes the writes, so no test depends on timing.
