# DATA-22: a damaged commit misled readers until the next interval

**Found by:** a review of the manual. It is the window that [the repair of log files](lost-log-files.md) left.

With `interval_seconds = 3600`, a commit that had lost its last line stayed so, and readers got other rows without an error.

**Fix.** Between exports, the exporter compares the commits since the last checkpoint with their checksums every second, and exports at once if one differs. A checkpoint can be large, so it is still checked once an interval.

**Cost.** Up to ten reads a second for each exported table, and five on average.

**Open.** No writer can close the last second, since a Delta reader has nothing to compare the log with.

**Infinite dates** were listed with this fault, and are unchanged. They are exported as the largest integer and its negative, which no finite value has, so nothing is lost: the order holds, and DuckDB reads them as infinite.
The manual promises that, and `test_infinite_dates_keep_their_order` checks it. Stopping for them would end working exports of validity periods at the upgrade.

**Test:** `test_truncated_commit_is_published_again_before_the_next_interval`. **Expected failure:** `test_reader_gets_no_other_rows_before_the_next_check`
