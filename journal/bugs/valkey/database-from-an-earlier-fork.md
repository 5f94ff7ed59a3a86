# Capture assigned a Valkey stream to the wrong database

**Found by:** the independent tester of Valkey topologies.

**How it showed:** With `repl-diskless-sync-delay 0` and continuous writes to database 1, no write after the first scan reached a `fresh` view.

**Cause:** The probe's RDB names the selected database at the offset of its fork. A server that forks at once can write its only `SELECT` between that offset and the
stream's start, and capture used the RDB's database all the same.

**Fix:** A result from before the stream's start is discarded, and a second probe begins. The last release stored the wrong database in its resume token, where
no repair corrected it. So the database in an older token is discarded too.

**Cost:** One more fork in each case. Written keys are read again until it ends. Rows that the last release has lost need `verify --repair`.

**Tests:** `test_database_from_a_fork_before_the_streams_start_is_not_used`, `test_database_in_the_token_of_an_earlier_release_is_not_used`
