# Long queries blocked every large query

**Found by:** the tester of the serving fixes. It is a regression of the [classes of work](waiting-scans-starve-lookups.md).

**How it showed:** on a view of 3M rows with `threads = 2`, a user ran two long self-joins. That user's `SELECT * FROM orders ORDER BY note LIMIT 2` then waited until its
`statement_timeout` of 40 s, although the node had free memory. Release 0.4.0 answered in 0.9 s. Without configured users, all clients are one user.

**Cause:** a query of the large class kept its slot until it ended, and that queue has no timeout. Any query that passes 128 MiB of values to DuckDB is large.

**Fix:** a large query stops counting toward the slots after 10 s. The budget still decides whether the next one fits.
Slots are kept while a query waits for memory, since that queue is in FIFO order, and one user would otherwise fill it.

**Cost:** the query still waits for up to 10 s. Up to 12 long queries of a user share the cores if their memory is free.

**Still open:** under `memory_limit = "600MB"`, which the node's rows and processes fill, one long join blocks the same query for the same 40 s. Release 0.4.0 answered in 0.6 s, because it ignored the limit.
Only one reservation is granted without free memory, and a running query cannot give its memory back.

| Option | Outcome |
|---|---|
| Ignore reservations that are older than 10 s | Not built. Under a lasting overload, a full node would start another large query every 10 s, and pass its limit again |
| Grant a second reservation beside one long query | Not built. It raises the peak of every overloaded node, and two long queries would block it again |
| Estimate a top N by its limit instead of its input | Not built. It would spare this query, and no grouping or window |

**Tests:** `test_long_large_queries_free_their_slots` in tests/serving/test_work_classes.py failed before the fix. `test_long_query_blocks_no_other_on_a_node_without_free_memory` is the expected failure.
Two tests there that need full slots now set `LONG_QUERY_SECONDS` to infinity, as those of the other classes do.
