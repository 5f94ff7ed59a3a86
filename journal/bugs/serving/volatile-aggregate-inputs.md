# An aggregate evaluated `random()` several times for each row

**Found by:** the gateway's developer, while changing the template of `stddev`.

**Symptom:** `avg(7) FILTER (WHERE random() < 0.5)` was 6.79 or 7.33. `stddev` of random integers, `max(random()::numeric)` and
`sum(random()) = sum(random())` were wrong too.

**Cause:** A template copies its inputs into several aggregates, such as a sum and a count, and DuckDB evaluates each copy. Aggregates with equal
text shared one column.

**Fix:** A volatile argument, sort key or filter gets a column of its own in a subquery below the grouping or the window. Other queries
are translated as before. The first attempt broke `array_agg(DISTINCT x ORDER BY x)`, so an argument and its sort key are now one node.

**Limits:** If both the filter and an argument are volatile, the argument is also evaluated, and may fail, on the excluded rows.

**Test:** `test_volatile_input_of_an_aggregate_is_evaluated_once_for_each_row`
