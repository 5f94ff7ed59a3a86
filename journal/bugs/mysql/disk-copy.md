# DATA-8: capture stayed on the old server when the URL moved to a copy of its disk

Found by the independent tester of MySQL and Iceberg. The source had three rows, and the view had one and was `fresh` 75 s later. The tester of failovers saw the same with a Delta path whose symbolic link was changed.

| Store | Cause | Fix |
|---|---|---|
| MySQL | The copy keeps `server_uuid`, by which alone the pool recognized its server | Each new connection must see the stream's thread, with its client's address. The next session continues only if the copy has the boundary's event |
| MariaDB | The copy counted as another server, but gives its own transactions the captured GTIDs | A server with the same `server_id` continues by file and offset, and never by GTIDs |
| Delta Lake | The library resolves a local path once | Each probe resolves it again, and a change ends the session |
| Iceberg | A pooled connection stays with its SQLite file or its server | A SQLite catalog is opened for each reading, and other connections are closed after 5 s |

The second and the last row were found while fixing the others. [The decision](../../decisions/mysql/continuity.md) has the options for MySQL. A new MySQL connection costs one more query.

Tests: `test_copy_of_the_disk_continues_the_log_only_if_it_has_the_position`, `test_changed_symbolic_link_is_followed` and `test_changed_link_to_the_catalog_is_followed`.
The closing of an Iceberg catalog's network connections has no test.
