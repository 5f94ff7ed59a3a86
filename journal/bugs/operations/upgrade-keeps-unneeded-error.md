# A view stayed stopped after the upgrade that fixed its stop

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** Format 2 stored a blocking error for a `CASE` branch that is not taken (STOP-34). Stored errors are evaluated again only if their row changes.

**Fix:** A build of an earlier release that has a blocking error is rebuilt, once.

**Cost:** A needless rebuild if the error is real.

**Test:** `test_blocking_error_of_an_earlier_release_is_evaluated_again`
