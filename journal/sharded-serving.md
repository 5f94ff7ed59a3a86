# Sharded serving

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
did not cure that. Give a gateway cores of its own, and plan on 10 queries a second for each. Caching the split of
each query shape is the next thing to try.
