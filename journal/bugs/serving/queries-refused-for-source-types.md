# Queries that were right on release 0.4.0 failed after the fixes of source types

**Found by** the tester of the source types' fixes, who compared about 350 queries on both releases with PostgreSQL.

| How it showed | Cause | Fix |
|---|---|---|
| `GROUP BY ALL ORDER BY` an enum failed with 42803 | DuckDB accepts no other expression of a key there | The sort key is `min` of the rank. Listing the keys instead would refuse outputs that only DuckDB can bind |
| An alias of an aggregate became a key of `GROUP BY ALL` | Only calls counted as aggregated | So do their aliases |
| A `UNION` of `char(n)` and a literal or text was refused | Nothing added the padding | The branch is wrapped in a query that does |
| `ORDER BY t.id` after a `UNION` with an enum failed | The order moved to an outer query | A branch's alias or expression becomes its position. A first attempt took `b.id` for `a.id` |
| `COLUMNS(...)` and whole rows were refused even after a subquery had omitted the typed column, as the manual advises | Any typed column of a view counted | Only those in scope count |
| `struct_pack(*COLUMNS(*))` ended the session with XX000 | A `KeyError` in `normalize_call` | It runs, or is refused with 0A000 |
| In PostgreSQL's dialect, `~*`, `\s`, `\w` and `SIMILAR TO` were refused for a column that is declared in `C` | The refusals for an explicit `COLLATE` now reached such columns | The two classes become their ASCII members. An ASCII pattern may ignore case |

**Open.** Under `C`, `ILIKE ANY`, `initcap`, `casefold` and a pattern from a column are refused. In DuckDB's dialect, so are `histogram`, `approx_top_k`, `mode() WITHIN GROUP` and `count(DISTINCT (a, b))`
of an enum. No fix was tried. `ILIKE ANY` has a strict expected failure.

**Tests:** `tests/sources/postgres/values/test_source_type_agreement.py`, `test_view_has_the_rows_of_postgres`
