# Views that SQL defines, and dbt

Every definition went into one file, beside the sources' URLs, and `dbt run` failed for all materializations.

## Not losing a view

A file's request replaces all definitions, and a later request replaces a waiting one. A statement that used it would need a loop of read, edit and
compare, in `crossfeed apply` too. So statements' views are a separate field, which no request touches, and a statement is sent as a *change* to the
coordinator, which applies it under its catalog lock. A queue of statements in the metadata store would survive a takeover, but
would also run a statement long after its client had given up. Statements that wait together are planned together, and one by one if that fails.

## Saved queries

| Option | Why not |
|---|---|
| Views in the private PostgreSQL | The tree that the gateway reads is from before the rewriter, and DuckDB's dialect would need a second mechanism |
| Prepend a CTE | `public.name` does not match it, and under `WITH RECURSIVE` the client's CTEs would capture names in it |
| Expand after "relation does not exist" | Failed analyses are not cached, so each query would pay a round trip |
| **Replace the name by its text, in the tokens** | Chosen. The caller's rights and filters apply, because nothing later knows of it |

Names inside the text get their schema, so no CTE captures them. The planner parses every view that it is given, served or not, so it gets only the
saved queries that a materialized view reads. The others may use `ORDER BY` or `random()`.

## dbt

dbt's own materializations create a temporary table and rename it. The adapter sends `CREATE OR REPLACE`, which is idempotent, so an unchanged run
needs no comparison in dbt. Seeds are saved queries of `VALUES`, so they need no new storage. dbt-core 1.11 pins `pathspec` below what mypy needs,
so the tests give it an environment of its own. Installing 1.12 downloads its parser from GitHub, so the extra stays below it.

`python -m benchmarks.team dbt` has 50 models in six layers on 1M orders. On 4 cores that the source and dbt shared, at a load average of 60 to 110, the first
build took 97 s, against a target of 60. Unchanged builds took 9.5 and 10.2 s. On an idle machine they took 39 s, and 5.7 and 6.0 s.

**Wrong guess: that fills were the cause,** because each layer took 10 to 22 s however many rows its inputs had. A profile showed 26 s of planning in the coordinator's one thread, and 11 s in each worker.
To translate a view from PostgreSQL's dialect, the planner bound each view below it, once for every view in between. Their columns are now cached by their SQL, and checked against the source tables' descriptions.
That took 40% off the planning, and the [first build](../../../docs/benchmarks.md#subscriptions-and-dbt) to 31 to 35 s. Of the rest, opening a DuckDB database for each binding is 22%, and parsing and printing SQL 25%. Neither has been tried.
