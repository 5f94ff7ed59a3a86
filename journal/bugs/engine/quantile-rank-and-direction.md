# A median was interpolated with itself, and a quantile ignored `DESC`

Both were found by comparing each quantile function with DuckDB, for 14 types, over groups of 7 to 50 extreme values.

- The ordered index gave DuckDB the two values around a quantile, which are one value twice if the position is an integer. For
  `quantile_cont` the weight 0 then selects it, but `median` interpolates in floating point. So a `FLOAT` infinity became NaN, and
  the `DECIMAL` 1234567890123456.77 became 1234567890123456.80. Now such a group is represented by one row.
- The planner dropped the `ORDER BY` of every quantile. DuckDB counts the fraction from the greatest value if `quantile_cont` or `quantile_disc`
  has a single descending sort key, whatever its expression. The call now keeps that direction, and reads its whole group.
  A negative fraction was rejected as the translation, since it cannot express a descending 0.

No release has either fault, so no stored plan is rebuilt.
