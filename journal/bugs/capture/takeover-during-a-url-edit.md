# A takeover during the edit of a URL left the previous slot

**Found by:** the independent tester of the cluster's fixes. It was a regression of [the fix for rotated passwords](release-with-an-old-password.md).

**Symptom:** A URL was edited to another database, and the active capture was killed while the new slot waited for an open transaction. The previous slot stayed.

**Cause:** The successor chose the last configuration whose URL was not edited. No URL counts as edited once the log is abandoned, so it chose the new one.

**Fix:** It compares with the URL of the last session, which the record keeps.

**Test:** `test_standby_releases_the_previous_database_after_its_log_was_abandoned`
