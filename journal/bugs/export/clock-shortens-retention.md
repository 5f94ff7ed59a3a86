# A forward step of the exporter's clock deleted versions early

**Found by:** a developer, as a lead. With a step of 8 hours, a version that was seconds old became unreadable. A standby whose clock was ahead did the same.

**Cause:** A checkpoint's age was the difference between two readings of system clocks.

**Fix:** Versions expire by a clock in the export's record, which advances by the monotonic time for which an exporter runs. It never steps, so a stored
time in its future can now be lowered to the present.

**Rejected:** The monotonic time since the process first saw the checkpoint. An exporter that restarts more often than the retention would delete nothing.

**Cost:** The time in which no exporter runs does not count, so files stay longer by that.

**Tests:** `test_clock_that_steps_forward_expires_no_version`, `test_files_are_collected_although_no_exporter_runs_for_the_whole_retention`
