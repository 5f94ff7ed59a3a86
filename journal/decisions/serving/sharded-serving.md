# Sharded serving

> Superseded in part by [Planning a query's scans](scan-planning.md).

## Problem

A gateway held and applied every row. At 8 ns a row for a delete and 12 for a group-by, 2 billion rows need about a
hundred nodes, and a query must still see one version on all of them and give one DuckDB's answer.

## One version across shards

These options were weighed by reasoning; only the chosen ones were built.

| Who picks the version | |
|---|---|
| Each node skips to the newest | Two shards may never have one in common |
| Each node applies every version and reports to every gateway | Nodes times gateways messages, and no batching when behind |
| The coordinator moves one target once every shard has applied it (chosen) | Two small messages per node and one metadata write per version |

A replica applies up to 16 missed targets one by one, so that it has the version of a transaction that fails over.

| How a node answers at an earlier version | |
|---|---|
| Version columns | An in-place UPDATE blocks checkpoints, and tombstones triple the cost of every scan |
| Open transactions (chosen) | DuckDB cannot share one, so six are begun per version, at 0.25 ms each. A failed query ends one |

## Splitting a query

The splitter works on DuckDB's own syntax tree, and asks its binder, on empty tables, whether a fragment is valid.
Two choices avoid reimplementing name resolution. A fragment keeps the SELECT's own clauses and only adds outputs.
And shards return one row's columns per group instead of the grouping expressions, so the gateway runs the original
SELECT with only its aggregate calls replaced. Aggregates such as `avg` travel as DuckDB's exported state.

Values that have no flat Arrow type travel as text. `arrow_lossless_conversion` crashed DuckDB 2.0.1 on an aggregate
state, and lost enums. The differential test (about 155 written queries, 150 random ones and 27 types) found one
more loss: a list of JSON values with a NULL cannot be read back from its text.

## Measurements

`python -m tests.serving.measure`, one run each, with all processes on 10 to 12 cores of a busy machine.

| Rows, shards, gateways, analysts | Cores: gateways, nodes | Query p95 | Lag p99 |
|---|---|---|---|
| 4M, 32, 2, 100 | 0.5, 6.1 | 0.24 to 0.38 s | 0.5 s |
| 2M, 2, 1, 300 | 1.5, 1.5 | 1.0 to 1.3 s | 1.0 s |
| 50M, 4, 1, 300 | 1.1, 7.8 | 21 to 26 s | 1.9 s |
| 50M, 4, 2, 300, with splitting admitted | 1.0, 4.6 | 14 to 18 s | 2.5 s |

A node's fixed cost is about 0.19 cores at five versions and seven queries a second. Over 180 s and 9M changes to 3M
rows, a gateway and one node levelled off at 1.4 GB of memory and 0.17 GB of disk.

The runs on 50M rows were overloaded, at 8 to 9 queries a second of 20, although one unsharded gateway on the same
cores kept up. Wrong guesses: that fragments cost more than the query (they cost the same), and that tombstones were
the cause. Thread dumps showed the queue in the gateway. A split query takes about 50 ms of its CPU, with dozens of
releases of the interpreter lock, and throughput falls when busy query nodes share its cores. Admitting the splitter
did not cure that.

## Review

A differential test compared about 200 new queries, joins between all pairs of 27 types, and about 7,000 queries from
DuckDB's own tests with one DuckDB. What differed is now in `tests/serving/sharded_queries.sql`:

| Cause | Example |
|---|---|
| A name binds differently in a fragment than in its query | `FROM customers city JOIN freight ... WHERE city IS NULL` tested the row, not the column |
| `GROUP BY ALL` has two special rules | It takes keys from `HAVING`, and does not group without a key or an aggregate |
| A rewritten expression no longer matches, or names, what it did | A subquery repeated in `GROUP BY`; `struct_pack(sum(x))` |
| DuckDB's formatter drops parentheses | `(... LIMIT 2) OFFSET 1`, which is now refused |
| A partial aggregate sees rows that a join removes | A failing cast. The fragment is now retried without aggregation |

The key of the result cache had no fault. Two faults were DuckDB 2.0.1's own, found by switching off its optimizers
one at a time, and both optimizers are now disabled:

| Optimizer | Wrong result | CPU on 3M rows: on, off |
|---|---|---|
| `top_n_window_elimination` | `QUALIFY row_number() = 1` over a join with a window subquery returned another column's values (`tests/serving/wire/test_session.py`). It could also prefer a NULL sort key | 0.28 s, 0.72 s |
| `partial_aggregate_pushdown` | A decimal `sum` over an inner and a left join, with `HAVING count(*) <> 92 OR ...`, was 100 times too large. It showed on tables, not through a gateway's views | 0.04 s, 0.04 s for one join |

Others were left, because they need rare values or have no switch: rewrites that confuse -0.0 with 0.0 or mishandle
infinite dates, `date_trunc('hour', a_date)` in a filter, and lost NULLs in a semi join on two inequalities and a
further condition.

## Gateways with and without shards

| Option | |
|---|---|
| Refuse the second kind | Turning sharding on needs an outage. Used with a metadata file |
| Sharded gateways always wait for the committed version | Every query waits for an apply |
| Unsharded gateways hold a lease | Safety would rest on a clock |
| They store a ceiling 200 versions ahead, and sharded gateways wait only below it (chosen) | One write per 200 versions, and nothing to clean up |

## The gateway's CPU

Queries that differ only in `WHERE` now share one split. In a session's thread, over four dashboard queries and three
alternating runs, splitting fell from 6 to 11 ms to 3.3 to 4.1 ms, and the whole query from 13 to 27 ms to 12.5 to
19 ms. The rest is DuckDB: one parse, two binds and the run. The 50 ms above had also counted the lag probe's ten
queries a second.

Stack samples under overload had 31 queries waiting for the gateway and 17 for the nodes. The gateway's work is
serial, and it got 0.7 cores, because the threads that call DuckDB for fragments do half of a scan at full priority.
They now have the niceness of DuckDB's pool. The queues were left alone, since no order of admission adds capacity.

`--rows 8000000 --rate 20000 --duration 30 --analysts 300 --shards 4`, alternately, on 6 cores that other work used
too. The machine's load average moved between 40 and 125, which changed the figures more than the code did.

| | p95 of the group-by, s | Cores of the gateway |
|---|---|---|
| Before | 21.9, 11.3, 1.3 | 0.55, 0.81, 1.16 |
| Shared splits | 11.8, 1.1, 1.0 | 0.61, 0.81, 0.79 |
| And niceness | 1.2, 0.4, 1.2 | 0.85, 0.71, 0.72 |

On 20M rows, four shards and their gateway used 4.3 cores for 16 queries a second, and one unsharded gateway 2.6 for 18.

The 300 analysts of the `analysts` scenario saw a p95 of 4.1 s in their first 15 s. Three costs fall there. A sharded
gateway first loaded Numba in its first query of a view, which took 0.8 CPU-seconds and held up the queries behind it;
it now does so at its start. Each login takes 6 ms in the client and 7 ms in the gateway, and the 300 came at once from
one core, with latency counted from before the login. And a table that nobody queries keeps its tombstones until
queries pay for a merge. The scenario was not run again, so their shares are unknown.
