# DATA-1, DATA-2: views missed a value that an enum had gained

**Found by** the independent tester of views, on release 0.4.0.

**How it showed.** After `ALTER TYPE ... ADD VALUE`:

- A view in PostgreSQL's dialect ranked the new value as NULL. `priority >= 'high'` lacked a row, and `max` and `rank()` were wrong, as `fresh`.
- A view's column kept the old labels if a plain `numeric` or another enum preceded it. A query's sum was 320 instead of 4,320, also after a restart.

**Causes.** `update_source_types` searched the text of a plan for `enum_code`, which only DuckDB's dialect emitted. The other emitted `list_position`,
which is NULL for an unknown label. It also replaced types in a generic tree of builtins, whose first pass turned tuples into lists that no later type equaled.

| Option | Outcome |
|---|---|
| Search for `list_position` too | Not built. A string literal matches, and so does the order of another enum, and the next form is missed again |
| Rebuild every view that reads the enum | Not built. It is right, but recomputes the largest views, which only pass the column through |
| The rewriter records the enums whose labels it uses, in `Plan.enum_dependencies` | Chosen. Both dialects get the rank from `format_enum_rank`, which fails for an unknown label |

Types are now replaced in the typed stages. The same mistake was in two more places:

| Fault | Fix |
|---|---|
| An output in PostgreSQL's dialect had the name under which the analysis declared its enum, such as `json_2`, and so never matched its mirror's type | It has the source's type |
| `coalesce(priority, 'urgent')` is text until that label exists, and a `UNION` of two enums has an order while their labels are equal | Both are recorded as dependencies |

A wrong guess: `enum_last(NULL::priority)` seemed to be folded into the plan. The test for that passed on release 0.4.0, which refuses it already.

`plan_revision` still does not rise when a column gains a label. No worker reads a column's labels, and a plan whose expressions have them is replaced.

**Upgrade.** A plan of version 3 is rebuilt from its mirrors if it has `list_position` and an enum, or an output whose enum no mirror has. Any other has no
recorded dependencies, so the first new value of an enum that it reads rebuilds it once.

**Tests:** `test_new_value_outdates_exactly_the_plans_that_depend_on_its_enum`, `tests/sources/postgres/values/test_source_type_agreement.py`, and
`tests/stored_formats/test_damaged_types.py`, whose archive release 0.4.0 has damaged.
