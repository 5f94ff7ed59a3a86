# ANS-18: state that outlives a statement differed from PostgreSQL's

**Found:** By the independent client tester, in eight short sequences.

**Cause:** Prepared statements and cursors are analyzed again for each execution, under the current settings. A pooled
connection kept the names of custom settings after `RESET ALL`. `AND CHAIN` did not fix the start time, a quoted `now`
was not replaced, `ROLLBACK TO` left cursors open, the backend's own timer ran between fetches, and the unnamed portal
counted as a cursor.

**Fix:** After a change of `TimeZone` or `DateStyle`, date and time literals are rewritten in an unambiguous form under
the earlier settings. A cursor's parameters are rewritten when it is declared. Failing with 0A000 was rejected, since
psycopg prepares statements by itself and does not prepare them again. A connection is only reused by sessions that have
all of its custom settings. The others are direct.

**Cost and limits:** A cursor that reads no view and calls `current_setting` still has the backend's timer, which can
fail a late fetch.

**Test:** tests/serving/test_connection_state.py
