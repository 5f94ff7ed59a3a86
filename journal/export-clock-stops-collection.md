# After a clock that was ahead, an export deleted no files

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** A checkpoint's stored time lay in the future. It did not expire, and each later checkpoint counted as too close to it to be remembered.

**Fix:** Collection lowers a future time to the present, by which readers can see that version too.

**Limits:** Commit timestamps must rise, so they stay ahead until the clock reaches them.

**Test:** `test_files_are_collected_after_a_clock_that_was_ahead_is_corrected`
