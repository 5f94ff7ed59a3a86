# Sessions, statistics and row filters

An operator could neither see nor stop a query, and one view for each region was the only row-level access.

## Row filters

| Option | Why not |
|---|---|
| Add the condition to each query's tree | Once for each dialect. The planner orders conditions freely, so `WHERE code::int > 0` could fail on a hidden row, and quote it |
| Add it to each `ScanRequest` | The same order problem, and key lookups bypass the request's conditions |
| **Append it to `StoredView.filters`, in a copy of the version** | Chosen. Every scan and shortcut must already apply those, and rows that they hide never fail |

The transaction swaps the versions when it takes its snapshot, so no later code sees an unfiltered one. Only what identifies rows by
a snapshot id needed a change: the result cache's key, and the request to a query node. The copy has no registry of maintained results, so those
users get no rollups. Adding the filter to a result's signature would restore them, but any new cache that forgot it would leak.

The filter is in DuckDB's dialect, since a query node must bind it without PostgreSQL. That dialect compares `citext` by case, so `<>` would
show too much, and such columns are refused. A filter's own error could quote a hidden row, so each conjunct runs under `TRY`, unless it only
compares one column with literals. A trap: DuckDB casts the *column* in `code = 3`. `EXPLAIN` is refused, since even its estimates count hidden rows.

## `pg_stat_activity`

Tools join it with catalog tables, and call `pg_terminate_backend(pid) FROM pg_stat_activity`. So the private PostgreSQL must run the query.
Tables there would need writes and per-user rights. Instead the gateway passes the visible rows as JSON in a setting. A user can forge that setting,
so the functions only send a request, whose rights the reader that has the session checks again.

## Statistics

Each reader counts by itself, and the writer collects once a second and before each read. Literals are masked from the tokens that the session already has.
Numbering them and merging lists happens in the writer, once for each shape. All accounting, with its clocks, costs 13 µs for a query of 8 tokens, and 19 µs for one of 53.

A thread's CPU clock misses the scan pool and DuckDB's threads, which are most of a large query. Sampling at the watchdog's 50 ms would miss short
queries. So the statements that hold admission slots share the process's CPU time equally, which is exact for one at a time. Query nodes return theirs with each fragment.

## Clients' settings

A list of accepted names had failed for each new tool. Now every setting that PostgreSQL's `pg_settings` lets a user change is accepted, except for
the dozen that can change a result. Offsets such as `+05:30` are still refused: DuckDB reads `UTC+05:30` as five hours, and `GMT+05:30` with the opposite sign to PostgreSQL.
