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

[idle-cursor-timeout.md](idle-cursor-timeout.md) has the present limit.

**Test:** `test_longest_idle_cursor_moves_to_disk`

**The script failed again in one run,** with 1,525 MB, and passed in the next with 1,053 MB. The suspected commit was not the cause. Memory rose by 22 MB a connection
and fell at irregular times. PyArrow's `release_unused` releases the default pool whichever pool it is called on, so `malloc_trim` was never called, and each
session's arena kept its freed blocks. It is now called directly. Test: `test_blocks_that_malloc_keeps_between_live_ones_are_released`.
