# `verify` called a view wrong while a duplicate key held its table

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** A shard's position advances without the changes of a table that has an error. `verify` took that position as proof that no change was waiting.
`--repair` then froze the view, and waited without a limit for a successor that the same error held.

**Fix:** A difference counts only if the table has no error, and none has ended after the version. `--repair` returns once such an error has lasted for
`--stall-timeout`. A frozen view's message names the table error of its successor.

**Test:** `test_verification_and_repair_end_with_the_error_of_the_table`
