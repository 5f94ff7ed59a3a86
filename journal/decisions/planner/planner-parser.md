# Planner: which parser

## Problem

A view must have exactly DuckDB's names, types and results. The planner takes the SQL apart, and the engine
gives each expression back to DuckDB as text, so parsing and printing must not change an expression.

## Options

Both were measured on the scalar examples in `duckdb_functions()` of DuckDB 2.0.1 that run on their own:
parse, print, run, and compare the type and value with those of the original.

| Parser | Changed, of 412 | Cases |
|---|---|---|
| sqlglot 30, DuckDB dialect | 5 | `4!`, `apply` and `reduce` do not parse. `decode(blob, 'ignore')` and `decode(blob, 'replace')` parse, and then fail when run |
| `json_serialize_sql` and `json_deserialize_sql` | 0 | |

I suspected that DuckDB's printer drops parentheses that matter, as in `(~x) + 1`, and planned to verify
every round trip. Of 1,258 pairs of nested operators, 4 came back as another tree or not at all:
`(x COLLATE c)[1]`, `(-1)[1]` and the same with slices. None is a useful expression, so there is no such
check.

## Decision

DuckDB's parser. Its printer also yields the names of unnamed columns. The cost is that the JSON tree is not
a stable interface: the dependency is pinned below 3, node types that the planner does not know are refused
outside expressions, and `canonical_sql` comes from tokens instead of the printer.

DuckDB binds each `SELECT` over empty tables, which gives the error messages and output names. The planner
resolves names itself and compares its output types with DuckDB's. The common type of two join keys is read
from `json_serialize_plan` of `a = b`. `coalesce` cannot stand in for it: it rejects `INTEGER` with
`VARCHAR`, which `=` accepts.

## Surprises

- The catalog's `stability` cannot decide determinism. `now` is `CONSISTENT_WITHIN_QUERY`, but so are `year`
  and `+` (for their time zone overloads). The planner refuses `VOLATILE`, a list of names, and macros whose
  expansion has either, such as `ago`.
- `'10:00:00+00'::TIMETZ AT TIME ZONE 'Australia/Sydney'` gave `+11` in January: it uses today's offset. It
  is refused.
- `struct_pack(x)` takes its field's name from the column, so renaming `x` to `a0` would change `to_json` of
  it. The planner writes the name out.
- The engine defines each expression as a macro, and `a0 COLLATE nocase` does not bind in a macro's
  definition. The planner casts the operand to `VARCHAR`.
- DuckDB accepts `FROM a, b JOIN c ON a.k = c.k`, although its tree has `a` outside the join. My first
  resolver refused it.
- I put a size limit on inlined expressions, and a test with 60 aliases `c0 + c0 AS c1, ...` still hung:
  DuckDB's own binder expands them first. Planning 12 took 0.7 s and 14 took 1.7 s; nested `nullif` is the
  same. The expanded size is now estimated from the tree before DuckDB binds anything.
