# A cast to a bare `numeric` or `float` lost digits in a view

In DuckDB, `numeric` is `DECIMAL(18,3)` and `float` has 4 bytes. A comparison of expressions with PostgreSQL showed 0.006745 become
0.007, and 1234567.89 become 1234567.9. `round(avg(x)::numeric, 2)` rounded twice, so 0.0049 became 0.01.

| Option for `numeric` | Outcome |
|---|---|
| `DECIMAL(38,10)`, as in the gateway's DuckDB dialect | Not built: it still rounds a `numeric(38,30)` and 1e-20, and three factors exceed the greatest scale sooner |
| Always the plain `numeric`, which is text | Not built: exact, but every `amount::numeric` would become a string in exports, and leave the native arithmetic |
| By the operand's type | Chosen. An integer or a `DECIMAL` keeps its scale, and text, JSON and floats become a plain `numeric` |

The precision is at least 20. An unchanged `DECIMAL(14,2)` would make products overflow at 18 digits, where DuckDB does not widen them. A
precision of 38 would leave no room for the scale of another branch of `coalesce`. Floats have PostgreSQL's 15 or 6 significant digits.

What was not obvious:

- DuckDB's syntax tree has `FLOAT` for both `float` and `real`. The node's offset into the SQL tells them apart, so that rewrite is
  in `parse_views`, which `verify` shares. A stored plan cannot tell, so a view with `::real` is rebuilt needlessly, once.
- A `UNION` took its types from the SQL as written, which would have cast the branches back to `DECIMAL(18,3)`. It now takes them from the bound outputs.
- A `UNION` of a plain `numeric` and a `DECIMAL` was refused, which would have stopped views that ran before. The `DECIMAL` is now converted.

Cost: none for integers and decimals. A cast of text or a float has the cost of a plain `numeric`, which was not measured again here, and is exported
as a string. Planner version 2 rebuilds the stored plans that have such a cast.

Tests: `tests/sources/postgres/values/test_bare_casts.py` (all 17 failed before), `tests/system/rebuild/test_cast_digits.py`.
