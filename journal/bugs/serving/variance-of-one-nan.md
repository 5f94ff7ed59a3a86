# `var_pop` and `stddev_pop` of one NaN or infinity were 0

**Found by:** the independent tester of the kernel's variances, from the code. DuckDB's own aggregate has the same fault, so it is older than they are.

**Cause:** Both return 0 for a group of one value without looking at it. PostgreSQL returns NaN, and the gateway's check saw only the finite result.

**Fix:** The check also covers the sum of the values, so the query fails as it does for larger groups.

**Test:** `test_variance_of_one_value_that_is_not_finite_is_an_error`.
