# A rollup ignored a condition that the kernel could not apply

**Found by:** the independent tester of maintained results, from the code.

**Symptom:** `SELECT count(*) FROM events WHERE quantity > 2 AND id / quantity > 300` returned 19,379 instead of 6,338, from the third scan with any literal on.

**Cause:** The kernel compiles a division, a product or a calendar function only within the bounds that the scan's ranges give its columns.
A rollup is built without those ranges. The remaining condition was then residual, and the build did not check for that. A view's own filter could be lost in the same way.

**Fix:** `compute_groups` itself refuses a plan with residual conditions, so no caller can omit the check.

**Test:** `test_rollup_applies_a_condition_that_needs_the_bounds_of_a_lifted_one`.
