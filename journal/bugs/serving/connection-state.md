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

**Test:** tests/serving/wire/test_connection_state.py

**Two spellings of one literal:** PostgreSQL merges `'11:00'` in an output with `'11:00:00'` in `ORDER BY`, so the second has no node, and
was read in the new zone. The rewritten query's tree under the current settings must now equal the original's under the earlier ones,
apart from locations. Otherwise the statement fails with 0A000. That covers every literal that the rewrite misses, such as one of a row type.
Test: `test_literal_with_two_spellings_is_refused_after_set`.

**Clock words:** A lead of a tester was right: `'today'` in a cursor or a prepared statement followed a later `SET TimeZone`. The words are now
replaced under the earlier settings. They keep the documented time, the start of the transaction that runs them, where PostgreSQL keeps
that of `PREPARE` until it plans again. Test: `test_clock_words_keep_their_time_zone_after_set`.
