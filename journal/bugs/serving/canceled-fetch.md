# ANS-3: the retry of a canceled FETCH skipped rows

**Found by:** the independent client tester.

**Symptom:** The retry lacked the rows that the driver had discarded.

**Cause:** A cancellation between two chunks left the stream open.

**Fix:** It closes the stream with 55000, as PostgreSQL does.

**Cost and limits:** None.

**Test:** `test_cursor_is_unusable_after_a_fetch_that_was_canceled_between_chunks`
