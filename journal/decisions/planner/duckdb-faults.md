# DuckDB's wrong results

A view with `WHERE date_trunc('hour', day) = TIMESTAMP '2024-01-02'` on a `DATE` had no row, and `verify` agreed,
because both ran DuckDB 2.0.1's whole optimizer. Only gateways disabled any pass.

## The faults

Several thousand generated expressions ran with and without the optimizer, as outputs, filters and group keys. For
each difference, the passes were disabled one at a time.

| Input | Wrong result | Cure |
|---|---|---|
| `date_trunc('hour', x) = constant`, on a `DATE` or just before a clock change | No row; an hour too many | No `expression_rewriter` |
| `TRY_CAST(a_date AS TIMESTAMP) > constant`, where the cast fails | True, not NULL | The same |
| `regexp_matches(x, '^(?:)')` | True only for `''` | The same |
| `6::UHUGEINT - x < constant`, above 2^127 | False | The same |
| `x * 0.0` beside `x * -0.0` | One sign for both | No `common_subexpressions` |
| `date_sub('month', x, '2024-02-29 12:00') = 1`, for `x` from 29 to 31 January | False. The function is not monotonic there, but its bounds come from the two ends | No `statistics_propagation`, and a macro |
| A semi join on two inequalities and a condition on NULLs | -2147483648 for NULL, from the IEJoin operator | A large `nested_loop_join_threshold`. `merge_join_threshold` had no effect |
| `count(DISTINCT x)` with `GROUPING SETS ((), ())` | 0, but only **without** the optimizer | Keep `grouping_sets` |

Two more are in [sharded-serving.md](../serving/sharded-serving.md). Its fault with infinite dates did not reappear in about 900
filters on such dates. It was described as a rewrite, so the first cure probably covers it.

Two guesses were wrong:

- That the unoptimized result is the right one. For the grouping sets it is not.
- That a pass explains each fault. With `statistics_propagation` off, a table scan still skipped row groups by
  `date_sub`'s bounds. Wrapping the call in a list or in `xor` did not hide them. A cast to text and back does.
  Scans of Arrow data have no bounds, and were right.

One difference has no switch. The binder folds constants and then merges `min(x * 0e0)` with `min(x * -0e0)`. Hiding the zero in
`coalesce`, `concat`, a list or a lambda does not help. The scan planner gives an aggregate with a negative zero `FILTER (WHERE true)`.

The IEJoin operator also returns too many rows for an anti join with a further condition (1,256 for 1,036). 400 random inner, left,
right and full joins on inequalities agreed with the nested loop. The threshold can be set per connection, unlike `disabled_optimizers`,
so it is lowered for a query whose tree cannot produce a semi or anti join.

## Cost

CPU milliseconds on one thread of a shared machine, the best of three runs, on 3M rows in a DuckDB table. Runs of one
setting differed by up to 50%, so only the bold figures are effects.

| Query | Before | No `expression_rewriter` | No common subexpressions | No statistics | No range joins |
|---|---|---|---|---|---|
| Group by a string | 90 | 58 | 56 | 87 | 57 |
| Filter, group and top 10 | 59 | 59 | 57 | 84 | 84 |
| A range of time, with a constant expression | 1.1 | 0.8 | 0.8 | 1.0 | 1.0 |
| One id | 1.3 | 0.6 | 0.6 | 0.7 | 0.9 |
| `date_trunc('day', time) = constant` | 0.8 | **6.3** | 0.7 | 0.5 | 0.6 |
| Join to 100 ranges (one run) | 2,912 | 4,080 | 3,951 | 4,084 | 2,138 |
| Overlaps among 20,000 ranges | 18 | 17 | 20 | 22 | **1,402** |
| Join of 20,000 rows on `(a = b AND x) OR (a = b AND y)` | 5 | **533** | 5 | 5 | 6 |

## Independence of the checks

| Option | |
|---|---|
| `verify` without an optimizer | A comma join becomes a cross product |
| The same safe passes everywhere | The next unknown fault is shared again |
| Workers without an optimizer; `verify` and the oracles with five passes that plan joins (chosen) | Workers only project one Arrow table, so they have nothing to plan |
