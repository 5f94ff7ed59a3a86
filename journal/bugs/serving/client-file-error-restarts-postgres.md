# A client's file error restarted the gateway's PostgreSQL

**Found:** By the independent tester of the fixes, on that of ANS-10: `pg_tablespace_location(1)` failed other users'
statements.

**Cause:** Any 58P01 counted as damage, also for a path that the caller chose.

**Fix:** A file error counts only if it names a table's file or the commit log. A client cannot choose those.

**Cost and limits:** None.

**Test:** `test_missing_file_that_a_client_names_is_no_damage`
