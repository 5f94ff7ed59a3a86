# The typed planner added and removed errors, and a cast returned other digits

**Found by:** reading [the typed planner](../../decisions/serving/typed-plan.md) and aiming queries at it, against a real
PostgreSQL and the tree before it. Its author had noted the second fault. Only the first is older than that planner.

| Symptom | Cause | Fix |
|---|---|---|
| `huge::numeric(38,5)` returned an unrelated number for 4 of 12 values that overflow | The finisher relied on Arrow's safe cast. Arrow 27 returned a value for 53 of 199 overflowing casts to a larger scale in 128 bits | `cast_values` rescales in 256 bits, and then narrows |
| `(SELECT ... WHERE 1 = 2) s WHERE id < 2147483647 + 1` raised no error. The same with a CTE, or with ON and WHERE | A scan's conditions were one conjunction, so a false constant skipped the constants of another clause | A scan keeps one conjunction for each clause, and a skipped clause is still folded |
| `(0 <> 0 AND a.x > 100 / 0 AND b.y) OR ...` was refused | Rules 5 and 6 copied `a.x > 100 / 0` without its guard. `can_fail` considers only calls on columns | A part with a folded call stays behind a constant conjunct |
| `CASE WHEN id < 0 THEN 1 / n END` over a materialized CTE with `0 AS n` was refused, and an unread `1 / 0` in such a CTE raised no error | Rule 1 inlined CTEs that PostgreSQL does not, so constants were folded in the reader | A CTE that PostgreSQL materializes is not inlined if an output is constant |
| Eight subqueries that each compute `round(n / nullif(i, 0), 2)` from the previous one took over 3 s instead of 0.5 s, and twenty were refused | Rule 2 limited the nodes of the merged tree. Templates repeat their operands, so the SQL grew exponentially in its depth | A merge may not deepen a computed output beyond eight levels |

**Test:** tests/serving/sql/dialect/test_rewrite_errors.py. Each case has a control without the trigger.

## Still open

The text planner has these too. The first three are refusals, with strict expected failures and a known issue.

- An uncorrelated scalar subquery is evaluated although no row reaches it.
- The select list of `EXISTS` is evaluated.
- A comparison of numerics fails if their common scale needs over 38 digits.
- An error on a row can be missed where the order of evaluation differs: a condition that PostgreSQL applies before a
  join or a subquery's test, or an unread output of a materialized CTE.

## Tried without a find

| Area | Cases |
|---|---|
| Rules | 280 queries: merged constants as keys, in grouping sets, windows and outer joins; lateral and recursive references; whole rows; DISTINCT and partial groups of no rows; guarded casts; every type as a sort key, in HAVING and in subqueries |
| Shape cache | Zones with half hours and local mean time, gaps and overlaps, years 1000 to 8999; prepared statements across changes of TimeZone and DateStyle |
| Lookups | Extreme integers, NaN, infinities, years BC and after 9999, as text and binary; keys such as `0x5`, `1_0` and NULL in six parameter types |
| Constant select lists | `'now'` in arrays, ranges and escapes; a prepared literal after a change of zone |
| Kernel | 650 queries on 90,000 rows that compare each type with constants of another type, scale or era |
| Calendars | Eleven expressions in ten zones, around changes of offset |
| Source types | `char(n)`, `bpchar`, enums and bare `numeric` in lookups, the finisher and fragments |
| Sessions | Interleaved cursors of one shape, users with other rights, and views edited between queries of a shape and under a pinned snapshot |
| Size | 10,000 list elements, 2,000 branches, 150 operands of UNION, 30 joins |
| New seeds | 2,400 repeated shapes and 400 joins, each with no, one and three shards. After the fixes, 1,200 more shapes and the other generators without shards. Two queries missed a row's division by zero |

Do not send PostgreSQL itself twenty nested subqueries that each read a column three times. Its planner grew past 49 GB,
and ignored `statement_timeout`.
