# QUERY-1: a query in DuckDB's dialect took a plain `numeric`, an enum or `citext` for text

**Found by** the review of the known faults, on release 0.4.0.

**How it showed.** Of 9.5, 10.4 and 100, `max` was 9.5, `= 10` matched the first two, and `ORDER BY` gave 10.4, 100, 9.5. `price = '1.005'` matched 1.01, `::numeric` kept 10 places, and `lower(x COLLATE "C")` folded `É`.

**Cause.** Such a query went to DuckDB as it was written.

| Option | Outcome |
|---|---|
| Refuse every operator on such a column | Not built. `WHERE status = 'open'` on an enum is ordinary and was right |
| Bind the query as a view, and run `Query.syntax` | Not built. Views refuse `ORDER BY`, `PIVOT`, recursion and many joins, and lower every aggregate to forms that the scan kernel does not know |
| Walk the query, and give each expression, key and aggregate to the views' rewriter | Chosen, as `planner/queries/`. What has no source type keeps its text, and so its plan |

A part that cannot be bound, such as `COLUMNS(...)` or a `PIVOT`, runs as it is if no value with a source type can reach it. Otherwise the query is refused. A plain `numeric` is returned as `numeric`.

**Cost.** Each new text is parsed once more. One that has a typed column, a `*` beside one, or a comparison of two columns of views with a `DECIMAL` is also bound. On a loaded machine that took 10 to 150 ms for most of
68 probe queries, and about 100 ms more for each `sum` of a plain `numeric`. The result is cached by text and columns. `sum`, `min` and `max` of such a value run in DuckDB, and not in the kernel. PostgreSQL's dialect is not affected.

**Failed runs.** The first run of the agreement test failed for five types. Its database had the locale `C`, in which `lower` knows only ASCII, while queries are defined under `C.UTF-8`. The test now creates such a database.
The probe found that `#2` was bound to a stub's column, and that `USING` between text and a `DECIMAL` still rounded. The first is now resolved, and the second refused.

**Tests:** `tests/sources/postgres/values/test_source_type_agreement.py`
