# The scan of InnoDB's table ids stopped a MySQL source

Found by the tester of the connectors' fixes. Both cases came with [the detection of an unlogged `TRUNCATE`](unlogged-truncate.md), need `PROCESS`, and were never released.

| Trigger | Effect |
|---|---|
| An `ALTER TABLE` in another database waits for a metadata lock | Every view was `stale`, for 75 s until the test ended. MariaDB was not affected |
| The server has 8,000 other tables, and the views read 40 | One scan took 4 to 7 s. Opening the log took 4 minutes, and no view was `fresh` after 5. With 3,000 tables, a scan took 0.03 s |

MySQL opens every table of the server for `information_schema.innodb_tables`, under its metadata lock. The log's thread ran that query every 10 s, and once more for each table's layout, while it held that table's lock.
A lock's timeout ended the session, and the next one began with the same query.

| Option | Verdict |
|---|---|
| Ignore the lock's timeout | Leaves the slow scans in the log's thread |
| One scan under the locks of all tables | DDL would wait for it, and the application behind that DDL |
| **A thread scans without locks, and a second scan confirms new ids** | Chosen. `log/storage_monitor.py` has the argument |

With 8,000 tables the first start now took 24 s, and a commit after 40 logged `TRUNCATE`s 1 s. Over 200 random logged rebuilds on MySQL 8.4 and MariaDB caused no gap, and an unlogged `TRUNCATE` after them was found.

Cost: a pause of ten times a scan's duration follows it, so a large server notices an unlogged `TRUNCATE` later. A session waits up to 5 s for its first scan. An unlogged `TRUNCATE` is missed until a table's ids
are first known, and likewise after each logged rebuild. `crossfeed check` now tests the privilege on `innodb_cmp`.

Tests: `test_ddl_that_waits_for_another_table_does_not_stop_the_log` and `test_slow_scan_delays_no_commit_and_accepts_a_logged_truncate` in `tests/sources/mysql/test_layouts.py`.
