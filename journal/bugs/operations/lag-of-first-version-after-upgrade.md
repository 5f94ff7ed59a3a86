# After an upgrade, a quiet view's lag was the Unix time

**Found by:** the independent tester of the stores, beside two sources that were refused at the first start after an upgrade from format 2.

**Cause:** Formats 1 and 2 store `complete_at = 0` in a view's first version, and an idle source causes no second one. The fix of ANS-20 changed only
what is written. A running capture hid the 0 within a second, and a failing one never did.

**Fix:** `read_view_snapshot` gives such a cursor the stored time of its capture, if it is at the end of that log. All roles read records there, so a gateway
is right before any coordinator reports.

**Limits:** A first version that is *behind* its log, because an error had already stopped the view under the old release, keeps the 0 until the view advances.
No stored time bounds its age. The next segment's time was rejected: it is later than that segment's commits, and would understate the lag.
Its lag is therefore shown as unknown. In SQL and in metrics that is infinity, because `max(lag_seconds)` and an alert on `> 60` would skip a NULL or a missing sample.
Tests: `test_version_without_a_time_has_an_unknown_lag`, `test_version_without_a_time_has_no_bound_on_its_lag`.

**Cost:** One more prefix read for each snapshot while such a record exists.

**Test:** `test_first_version_of_format_2_gets_the_time_of_its_position`
