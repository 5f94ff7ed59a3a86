# A query's fixed cost, and heavy users

## Problem

On a view of 10,000 rows, a grouped query took 11 to 16 ms of CPU in commit 420ae71, and 42 to 55 ms with two shards.
With the analysis and the scan planner added, it took 18 and 72 ms. Once scans are fast, this is most of a dashboard
query's cost.

All figures are from a shared 32-core machine at a load of 20 to 100, so they are CPU times unless stated.

## Where it went

The guess was Python, and above all the translation. Thread CPU time of one grouped query said otherwise:

| Part | ms |
|---|---|
| DuckDB binds and runs the final SELECT, on three rows | 3.8 |
| Registering the scan's result with DuckDB, and removing it | 2.1 |
| DuckDB converts the filter's literal | 1.2 |
| DuckDB's BEGIN and ROLLBACK | 1.1 |
| Setting up and running the scan | 2.4 |
| Analysis in PostgreSQL, and translation | 2.1 |
| Reading and encoding the rows | 1.5 |

Any DuckDB statement costs 0.4 ms or more, and half as much again in its pool's threads.

## Options

| Tried | Result |
|---|---|
| `execute` in place of the relational API | 4.7 against 4.8 ms, and it no longer streams |
| A parsed statement, or PREPARE | 3.9 and 4.5 ms |
| Flattening the nested SELECTs | 4.0 ms |
| **Finishing the query in Arrow**, with no DuckDB transaction, and a loop that encodes under 100 rows | A grouped query fell from 18 to 8.3 ms. These three were measured together |
| **The same for fragments and for merging their groups**, with access checks and types cached by shape | With two shards, from 65 to 25 ms |
| **Reading plain literals and parameters in Python** | From 8.3 to about 6 ms |
| **No approximation in doubles for `round(avg(x), 2)`**, which Arrow cannot run | The dashboard query fell from 40 to about 9 ms, with the previous change |

Caching translations across different literals was not built. A literal changes types and folded constants, and the
gain is at most 2 ms. A query that Arrow cannot finish, such as one with a window or HAVING, still pays for DuckDB.
docs/querying.md has the current figures.

## Heavy users

Eight endless queries took every admission slot, so all others waited for their timeout. Now a query gives up its slot
after a second, within limits for each user. Wall times of another user's queries on 2M rows and four pinned cores, which
other processes used too:

| | p95 alone, before and after | p95 beside the eight |
|---|---|---|
| Admission only | 47 and 39 ms | 155 to 165 ms |
| And DuckDB's pool at niceness 10, and a long query's own thread at 15 | 48 and 40 ms | 99 to 103 ms |
| And the changes above, which keep short queries out of DuckDB; three runs | 60 and 38; 37 and 21; 40 and 22 ms | 78 to 95; 50 to 52; 45 to 55 ms |

The two baselines of a run differ by more than half, so the ratio is only known to lie between 1.1 and 2.5. Niceness 19
was not tried: such a thread can be descheduled while it holds the interpreter lock. DuckDB cannot pause a query.
