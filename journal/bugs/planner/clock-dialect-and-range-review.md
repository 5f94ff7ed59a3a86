# Errors under the clock and in range joins, and types lost between layers

> Superseded in part by [Solving a difference from the clock dropped its failures](solved-clock-differences.md).

A review of `now()`, `dialect = "postgres"` and range joins, with about 130 views in PostgreSQL's dialect against PostgreSQL 18, 135 clock views
at ten times each against DuckDB, 33 placements of an error cell on three access paths, and 200 random range joins.

| Trigger | Effect | Fix |
|---|---|---|
| A `varchar` or `text` output of one view in PostgreSQL's dialect, compared with `char(n)` in another | Wrong rows. Both are `VARCHAR` after translation, and only the former ignores trailing spaces there | The translation records its `varchar` outputs |
| An output with `COLLATE "C"` | By inspection, a reader's `lower` would fold non-ASCII letters | Refused |
| `TRY((current_date - day)::INT > 3)` for `-infinity` | True instead of NULL, since solving for `day` dropped the cast | No threshold test in `TRY` |
| A clock value that fails in `TRY`, such as `make_date(year(now()), 2, day(now()))` | The view stopped on some days. The value was computed outside the `TRY` | The value and its failure are stored apart, and the `TRY` raises the failure again. Storing only `TRY(value)` is wrong under `coalesce` |
| A failing comparison with the clock in a lambda over an empty list | The view stopped | No threshold test in a lambda |
| An error cell in a range join's column, in a row that `WHERE` excludes | The view stopped, and pairs were stored for all excluded rows | Each table's own infallible conditions precede the pairs. In exchange, an error in such a condition blocks even without a match |
| A correlated subquery in `FROM`, in PostgreSQL's dialect | `Referenced table "crossfeed_t0" not found` | The refusal names the construct |

The first fix of the range join also applied a `WHERE` on the right side of a left join before the padding, which gave wrong rows. The random joins
found that at once. The first fix of the message broke `LATERAL`, which the binder recognizes by that very error.

No fault was found in: range joins at the extremes of every integer, decimal and time type; intervals of mixed signs; month ends and DST; error cells under
clock comparisons; NULL order in windows; integer division; numeric scales across layers; the clock with lookups, `align`, restarts, `verify` and the export in a real pipeline.
Of 180 queries from the random generators with new seeds, 145 were equal as views, and 35 were refused.

## A second layered project

`tests/engine/hospital` has 18 views in 6 layers, 7 of them in PostgreSQL's dialect, written from the manual alone. 17 were accepted as first written, and
were exact. The other used `age(current_date, birth_date)`, which views now translate. One run through a real pipeline, as an aligned group with a
kill and a resize, was exact at the clock's position too.

## Left as it is

- Without `TRY`, `(current_date - day)::INT > 3` is true for `-infinity`, where DuckDB overflows.
- A range whose bound reads the clock, as in `coalesce(valid_to, now())`, is no range join, so two large tables need an equality.
