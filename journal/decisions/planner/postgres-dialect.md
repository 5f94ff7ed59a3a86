# Views in PostgreSQL's dialect are translated to DuckDB's

## Problem

`CREATE MATERIALIZED VIEW` and dbt send PostgreSQL's dialect, in which `9 / 4` is 2, `avg` is exact and `DESC` puts NULL first. The planner binds only DuckDB's.

## Design

The gateway already turns PostgreSQL's analyzed tree into DuckDB SQL with the same meaning. `plan_view` and `verify` first pass each such view through that emitter,
in dependency order, and then bind text as before. `serving/sql/views` has the differences between a query and a view.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The planner's input | The emitter's SQL | A second binder from the typed tree to the logical plan: 3,000 lines of lowering again, and `verify` needs SQL anyway |
| Dependencies and digests | A scanner of tokens, with the scopes of `WITH` | DuckDB's parser, which rejected 12 of 29 tried forms, among them the alias `at` and `#>>`. PostgreSQL's analysis, which needs every source to be reachable for a digest |
| `citext`, enums, plain `numeric` | Erased on input and assigned on output, by two marker functions | Leaving them, so that the planner would rewrite the emitter's keys again. Hiding them in the catalog, which a DuckDB view over the same table needs |
| A function without a template | Refused | A PostgreSQL beside each worker, at 1 to 3 us a row and 1 ms a call |
| Unusual text in a cast | An error in the row | Refusing the cast, and so `(doc->>'count')::int` |
| A display scale that differs by row | Text | The `DECIMAL` with the greatest scale. It is equal, but a quotient of it in an upper view has other digits |
| The server | One for each planning process, stopped after 5 s without use | The gateway's, which `check` and a coordinator on another machine cannot reach |

The planner imports the translator by name, since `serving` is a higher package. The analysis and the emitter belong in a package below both, but they import
the scan's requests and the admission queue.

## Results

Through the engine, against PostgreSQL 18 with the same rows, with text compared. No view had other rows.

| Corpus | Equal | Refused | Both fail |
|---|---|---|---|
| Analysts' queries, first run | 172 | 46 | 0 |
| The known differences and 120 random queries over every type, first run | 104 | 48 | 11 |
| Unusual structures | 99 | 40 | 0 |
| 60 random queries over equal values that differ in text | 51 | 9 | 0 |

The first run refused 46 of the 218 analysts' queries. The causes that were not missing templates:

- The emitter puts groups in a subquery, where the planner allows no correlation. `rewrites.py` merges the two again.
- It writes a lateral `unnest` as a `SELECT` without `FROM`.
- The templates of `interval` arithmetic were never registered, so the gateway too had sent `n * interval '1 day'` to PostgreSQL.
