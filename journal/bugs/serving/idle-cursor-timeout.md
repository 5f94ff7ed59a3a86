# An idle cursor timed out while it moved to disk

**Found:** By the independent tester of the fixes, on that of STOP-16, with three paging sessions and a timeout of 3 s.

**Cause:** The move ran as one statement under the session's timeout, and began as soon as there were more idle cursors
than slots.

**Fix:** It runs under the transaction's timeout, and pauses when the client sends a message. The number of slots limits
idle cursors only while DuckDB holds a quarter of the memory.

**Cost and limits:** None.

**Test:** `test_idle_cursor_has_no_timeout_and_resumes_while_it_moves_to_disk`,
`test_paused_spool_keeps_the_order_of_rows`
