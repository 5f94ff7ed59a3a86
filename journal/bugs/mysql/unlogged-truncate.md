# DATA-22: a TRUNCATE under sql_log_bin = 0 was missed

The review of known faults listed it as A6: the view kept every row and was `fresh`, and the manual had it under Limits. Capture compared only the columns and the key with the catalog.

`TRUNCATE` keeps `create_time`, but replaces InnoDB's id of the table or the partition. The token now has those ids. They are read under the table's metadata lock together with the head, and a difference that remains at
that head is a gap. A logged statement that may rebuild the table makes them unknown until the next reading.

The first version used the comparisons of columns, which hold checkpoints back. Every logged `TRUNCATE` in a backlog would then have made that backlog one version, so these are separate.
The server scans its whole dictionary for the query, so it runs every 10 s and not for each batch.

It needs `PROCESS`, for which `crossfeed check` prints the grant. An unlogged `OPTIMIZE` now costs a repair. An unlogged `TRUNCATE` is still missed between a logged rebuild and capture's reading of that statement.

Test: `test_unlogged_truncate_is_a_gap` in `tests/sources/mysql/test_layouts.py`. With a check before every read, two tests timed out on a loaded machine, because the checks used up each read's duration. It now starts after them.
