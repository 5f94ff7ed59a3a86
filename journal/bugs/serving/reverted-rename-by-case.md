# Reverting a rename by case hid the view until a restart

**Found:** By the independent tester of the fixes, on that of STOP-1.

**Cause:** The hidden build was recorded as removed, but the coordinator revives it if the old file returns in time.

**Fix:** A build is hidden only for as long as the catalog has the newer spelling, and is then loaded again.

**Cost and limits:** That load.

**Test:** `test_reverted_rename_by_case_serves_the_old_build_again`
