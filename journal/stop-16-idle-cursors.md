# STOP-16: idle cursors held memory outside the limit

**Found:** By the independent client tester: 77 MB for each half-read cursor, and 53200 for other users beside sorted
ones.

**Cause:** A suspended query keeps its scan's and DuckDB's buffers, and admission counts only running ones.

**Fix:** Only as many sessions as there are slots, and as fit in a quarter of `memory_limit`, stay idle with a running
query. The longest idle ones finish it into a temporary file. Doing so for every idle cursor was rejected, because a
slow reader of more than 4 GiB would fail.

That alone failed the script, which opens cursors faster than they are written. So a user's next large result waits
for them. Then the allocators still kept 30 MB for each session's thread, which it now releases.

**Cost and limits:** Such a cursor fails with 54000 if it has more than 4 GiB left. A client that stops reading in the
middle of a statement is not counted. The watchdog still cancels the longest-running query, as the manual says: DuckDB
reports no memory by query.

idle-cursor-timeout.md has the present limit.

**Test:** `test_longest_idle_cursor_moves_to_disk`
