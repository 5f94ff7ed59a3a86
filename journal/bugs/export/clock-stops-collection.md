# After a clock that was ahead, an export deleted no files

**Found by:** the independent tester of upgrades, repair and the export.

**Cause:** A checkpoint's stored time lay in the future. It did not expire, and each later checkpoint counted as too close to it to be remembered.

**Fix:** Such a checkpoint ages by the monotonic clock, from when the exporter first sees it, and a checkpoint with an earlier time is remembered.

**Failed attempt:** Lowering a future time to the present. The tester of that fix set the clock 8 hours back for 3 s, and all versions before the newest
checkpoint were deleted once it was right again (`test_clock_that_is_briefly_behind_expires_no_version`).

**Limits:** Commit timestamps must rise, so they stay ahead until the clock reaches them. The [fix for a forward step](clock-shortens-retention.md)
later replaced this one.

**Test:** `test_files_are_collected_after_a_clock_that_was_ahead_is_corrected`
