# DATA-7: a reset of the binary log lost commits while the view was fresh

Found by the independent tester of MySQL and Iceberg. After `RESET BINARY LOGS AND GTIDS` in the first file, `wait_for` returned with 100 of 110 rows, and a rotation lost the ten for good.

The stream stayed at the end of the deleted file. The new head was below the position, which counted as reached, and the reader accepted the new second file as the next one.

A falling head is now a gap. That alone misses a new log that has the old length, or has rotated, by the next probe, so `log/continuity.py` also has the server show the boundary's event again in those
cases. [The decision](../../decisions/mysql/continuity.md) has the options and the cost. The first version of the test expected a gap from the stream in every case, and failed for MariaDB, which ends the
stream without an error. The next session finds that gap.

The other connectors were read for the same mistake:

| Connector | A head below the position |
|---|---|
| Iceberg | Is another reading, so it gets a higher offset and a new generation. Its connections did [stay with an old catalog](disk-copy.md) |
| Delta Lake | Is a gap, since each probe confirms the last commit's fingerprint |
| ClickHouse | Cannot occur: the head is the next poll, which compares the rows |
| MongoDB | The head is a new no-op on a majority. Another server process has no cursor, so the session ends, and the next one checks the oplog |
| `cluster/capture/heads.py` | Passes on the connector's head, and compares nothing |

Tests: `test_reset_is_a_gap_before_a_head_is_reached` in `tests/sources/mysql/test_continuity.py`, for a shorter, an equal and a longer log, with and without a rotation. Seven of its twelve cases fail
without the fix. In the others the server ends the stream.
