# A team's workflow, from the manual alone

## Problem
Do the guides suffice for SQL definitions, dbt, subscriptions and administration? Each step ran once, without reading the source code,
with psql 15 against one pipeline on the sandbox's PostgreSQL (600 orders, 3 customers).

## What worked
- Creating and dropping materialized views and a saved query. Dropping a view that others read was refused.
- `dbt build` twice, and again after edits of a filter and a select list: 9 of 9 each time. After a further source update, the sums equaled the source's, and `verify` found no differences.
- `SUBSCRIBE`, an update, and `AFTER` with an update made while disconnected. Another user could not resume.
- A row filter added by `apply`. `OR`, a division by zero on hidden rows, a saved query, `COPY`, `SUBSCRIBE`, DuckDB's dialect and `pg_dump` gave only
  the permitted rows. Other views, `EXPLAIN`, `SET ROLE` and `CREATE VIEW` were refused.
- An administrator canceled a query from `pg_stat_activity`, and another user could not. `pg_stat_statements` counted it in `failed_calls`.

## What failed
| Finding | Change |
|---|---|
| `pg_dump` writes a saved query as `SELECT NULL ... WHERE false`. One with 3 rows restored with 0, and no error | The restored view now fails when it is read, and names `crossfeed.definitions`. The real text may be in DuckDB's dialect, or read a source |
| `pg_dump` 15 refuses the server's version. Version 18 without options adds 197 `REVOKE` statements, and the restore has errors | The querying guide has a command that restored with `ON_ERROR_STOP` |
| The dbt guide named neither the example's source tables nor `CROSSFEED_PORT`, and installed by package name while the tutorial installs from a clone | Added to the guide |
| psql wrote no row of a subscription to a file before it was canceled. `$CROSSFEED_URL` was not defined | The guide has `stdbuf -oL` and the tutorial's `$VIEWS_URL` |
| `\dm` lists nothing, `REFRESH` fails, and a subscription sends versions without changes | Documented |
