# A stable call of invalid constants failed in a branch that no row takes

**Found by:** the independent tester of queries, as a lead.

**Symptom:** `CASE WHEN id < 0 THEN to_date('x', 'YYYY') END` failed, as did `'x'::text::interval` there.

**Cause:** The gateway folds stable calls of constants, and PostgreSQL does not. Only casts to dates and times deferred their error.

**Fix:** In a branch, a stable call or a cast to `interval` that fails with a data error is evaluated for the rows that reach it.

**Cost and limits:** None for a query whose constants are valid.

**Test:** `test_stable_call_of_invalid_constants_fails_only_in_a_taken_branch`
