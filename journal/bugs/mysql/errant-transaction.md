# DATA-6: a failover replayed a replica's old transaction over newer rows

Found by the independent tester of MySQL and Iceberg. A replica once ran an `UPDATE` of its own, and was promoted later. The source had (1, 100), (3, 1) and (4, 1), and the `fresh` view had
(1, 5), (2, 5), (3, 1) and (4, 1). MariaDB skipped such a transaction instead, so the view lacked a row.

The session tested only that the new server had every captured GTID, and then asked for all others, wherever they were in its log.

`log/failover.py` now finds the position at which the new log has exactly the captured transactions, and anything else is a gap. [The decision](../../decisions/mysql/continuity.md) has the options and the cost.
Two more cases of the kind are gaps now: an errant transaction that an empty one hides on the primary, and a move from a MariaDB with a transaction of its own to one without it.

Tests: `test_transaction_of_the_replica_is_a_gap_if_it_precedes_a_captured_one` and `test_transaction_that_an_empty_one_hides_is_a_gap` in `tests/sources/mysql/test_failover.py`.
