# wait_for blocked after the gateway's clock stepped forward

**Found by:** the independent tester of the serving fixes, as a remainder of ANS-23.

**Cause:** The estimate of the coordinator's clock was the local time plus an offset, so it followed a step until the next sample. A call in between kept that time.

**Fix:** The estimate runs on the monotonic clock. A waiting call derives its own time from the current estimate, which also covers a step of the coordinator's clock.

**Test:** `test_step_of_the_local_clock_does_not_move_the_estimate`, `test_wait_follows_a_correction_of_the_clock`. The existing test of the samples passes monotonic times now, with the same bounds.
