# An as-of subquery trusted any cast to keep the order, and moments overflowed

**Found by:** about 350 views aimed at windows, band joins, as-of matches, ordered aggregates, grouping sets, set operations, series and `LATERAL`. Each was compared with DuckDB without its optimizer
after up to 20 steps on 12 keys, with restarts and resizes. The values included NULL, NaN, both zeros, infinite times, extreme integers and equal intervals.

| Symptom | Cause | Fix |
|---|---|---|
| `(SELECT max(b.ts) ... WHERE b.ts::TIME <= a.t)` and its `ORDER BY ... LIMIT 1` form returned another row | Only the rows of the nearest time are read if the result is sorted by that time. Every cast except from text was assumed to keep the order | Only casts among numbers, or among dates and timestamps, count |
| `stddev` of 1,000 values near 1e152 was infinite, and `corr` was 0 | n² times the covariance was converted to `DOUBLE`. DuckDB's state is only n times it | The exact value is divided by n first |

**Tests:** tests/engine/operators/test_ordered_views.py, each with a control.

## Still open

- `verify` reports differences if a filter above a window tells `-0.0` from `0.0` in its partition key. The view is right: DuckDB's optimizer moves the filter below the window.
- A failure inside the window function itself, such as a NULL frame offset, `ntile(0)` or a `RANGE` bound that overflows, stops the view without naming a key. In a pipeline, the view
  went on after the correction of a NULL offset.

## Differences that were left

`var_pop` of one NaN is NaN, as in PostgreSQL, and 0 in DuckDB. `FILTER` protects its aggregate's argument, which it does not in DuckDB. Among equal plain numerics, `max` can choose another
spelling than PostgreSQL. A running sum of plain numerics stops at NaN or at over 28 decimals.
