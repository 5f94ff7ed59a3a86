# A Valkey cluster was refused while a slot was being imported

**Found by:** the independent tester of the connector fixes.

**Cause:** The check of prerequisites sent `TYPE` for keys from `SCAN`, which also lists those of a slot that the node does not serve. `MOVED` counted as an
error, so `check`, `apply` and a start with a new view failed.

**Fix:** A key that is redirected leaves the sample.

**Test:** `test_prerequisites_are_met_during_a_migration`
