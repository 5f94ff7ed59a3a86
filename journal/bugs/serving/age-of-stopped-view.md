# ANS-20: a stopped view reported an age of decades

**Found:** By the independent client tester, on a quiet view that a bad value stopped.

**Cause:** Readers then get the stored record, whose `complete_at` is that of its commit, and was 0 in a first version.

**Fix:** The record that holds readers keeps the times that were last reported for its positions. A first cursor at the
end of the log takes capture's time.

**Cost and limits:** None.

**Test:** `test_version_that_an_error_holds_keeps_its_reported_time`
