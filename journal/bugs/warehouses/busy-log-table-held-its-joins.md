# One busy ClickHouse Log table held its joins

**Problem.** The alignment query accepted a Log table only if it was constant for the whole query, because such a table has no snapshot before its scan, and scans come after the second marker.
So a single busy Log table held a join with quiet tables, which release 0.3.0 kept fresh. A busy `Memory` table had a milder form: its digest in the interval had to equal its diff, which was analyzed later.

| Option | Result |
|---|---|
| Compare the markers of two queries, around the Log table's read | Not built. The lock that makes a quiet Log table append-only ends with its query, and the window for untraced writes would grow to a whole poll |
| Order the scans, with the quiet tables last | Not built. Nothing promises the order in which a union's branches start |
| **Put the diff itself in the interval** | Chosen. For the Log family it is a scalar subquery, which the server evaluates during analysis |

Polls that held the join, with a busy table of 1,000 rows and a quiet one of 300,000, in runs of 6 to 8 s on a loaded machine. Release 0.3.0 held none:

| Busy table, inserts a second | Quiet table | Before | After |
|---|---|---|---|
| Log, 15 | MergeTree | 5 of 9 | 0 of 15 |
| Log, 10 | Log | 3 of 9 | 0 of 10 |
| Memory, 15 | MergeTree | 1 of 6 | 0 of 14 |

**Cost.** While a Log table changes during a poll, the interval includes its diff, so two other busy tables of that source need a longer pause. That table is scanned once more.

## Thousands of inactive parts

At 20 inserts a second, a table keeps over 10,000 inactive parts for 8 minutes. Listing those of two tables took 33 ms, against 6 to 8 ms for the active ones, and both markers did so.
With both tables at that rate, 4 of 13 polls were held, and none of 25 in release 0.3.0. The first measurements had missed that, since their tables were new.

Inactive parts are needed only to see an insert that is dropped again. `DROP`, `DETACH` and `MOVE` of a part or a partition, `TRUNCATE`, and `REPLACE` from an empty table all leave a part with no rows.
So one marker has only the empty parts, and the active ones are read inside it. An ordinary insert or merge then matters only between the two cheap reads, and the cleanup of old parts does not matter. None of 36 polls was held.

## Open: a limit on the rows of a query

Four tables of 50,000 rows under `max_rows_to_read = 150000` hold their joins, with the server's message, because the alignment query scans all of them. Digests in separate queries, tied together
by markers, would fit. But that widens the window below to a whole poll. Keeping each table's verified markers between polls would spare most scans, though not those of the first poll. Neither is built.
`test_limit_that_allows_each_diff_holds_no_join` is a strict expected failure.

## The window for untraced writes cannot be closed

I compared all 37 system tables that name a database or a table, before and after two `EXCHANGE TABLES`, and around an insert and a `DROP PARTITION` with `old_parts_lifetime = 0`. No row differed.
After a killed mutation, only the parts' tables differed, in `refcount`, which any running query changes too. So two executions, with and without those writes, give a reader
the same answers, and no query can tell them apart. The query log has the statements, but it is optional, flushed seconds later, and omits other replicas.
Any table of an `Atomic` database can be exchanged, so failing closed would hold every join.

A wrong guess: one `EXCHANGE` between the second marker and the analysis of a diff would make that read another table. The server resolves each name once per query.

**Tests.** `tests/sources/clickhouse/test_alignment.py`
