# A filter change during `VACUUM` repairs the table's existing views

The independent tester of the PostgreSQL fixes added a view that needs another column of a filtered table during a
`VACUUM`. Since the fix of STOP-9 the shard goes on, but that table is left out, so its existing views wait and are then
repaired. Their rows stay right. Before, the whole shard waited and then needed no repair, which was worse.

Fixed in part: if the current filter has all needed columns and rows, as when the setting is switched on, the table is
captured and only the change is postponed (`test_filter_is_changed_once_a_vacuum_releases_its_lock`).

Open, for lack of time: a filter that must widen. The session would have to capture the table with its stored columns and
condition while only the new view waits, and a table error holds all views of a table.
`test_filter_that_is_widened_during_a_vacuum_needs_no_repair` is expected to fail.
