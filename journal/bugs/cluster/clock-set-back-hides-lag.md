# A clock that was set back hid the lag of a late log

**Found by:** the independent tester of edits during faults, as a lead. It was reproduced with `crossfeed run`, a PostgreSQL log that was 20 s late,
and a step of an hour in Python's `time.time` in every process.

**Symptom:** For 20 s, and through about 20 versions, the view was `fresh` with a lag of 0. The manual allows an error only until the next version.

**Cause:** Capture stamped each probe of the log's head with the coordinator's time, and reported that stamp once the log reached the head.
The queue of a late log thus held times of the earlier clock.

**Fix:** Probes have monotonic times, which are converted when the log reaches them, and again for each report. The second conversion can only lower the time.
In the same run, the lag now stays between 19 and 20 s.

**Still open:** A time that is already stored, in a segment or in capture's record, cannot be converted. So a view that is behind its capture at the step,
or whose capture starts another session before the late log reaches a probe, shows too little lag until it has passed those times.
`test_segment_from_a_clock_that_was_ahead_does_not_hide_a_backlog` is expected to fail. Treating a future time as unknown was rejected without a trial: it misses a step that
is shorter than the backlog, and the choice of access paths would read the unknown time as a backlog of decades.

**Test:** `test_probe_from_before_the_clock_was_set_back_is_reported_on_the_new_clock`. **Cost:** None.
