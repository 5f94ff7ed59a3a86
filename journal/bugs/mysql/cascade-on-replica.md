# DATA-9: a MySQL 9.6 replica of an older primary lost cascaded changes

Found by the independent tester of MySQL and Iceberg. A delete of one parent removed two rows in the replica, and the `fresh` view kept both.

Capture trusted the server's `innodb_native_foreign_keys`. But an applier leaves the actions to InnoDB for a row event without `USE_SQL_FOREIGN_KEY_F`, as MySQL's own test of that upgrade states. The replica's
log keeps the difference: the flags were 0x01 for an 8.4 primary's delete, and 0x11 for its own.

| Option | Result |
|---|---|
| Refuse such tables on every replica | Also refuses a replica of a 9.6 primary, and misses a backlog from before an upgrade or a promotion |
| Ask for the primary's version | The replica's status does not have it |
| **An update or delete without the flag is a gap in each table that an action can change** | Chosen. Any table counts, since a chain of actions can start in one that is not captured |

While an older primary keeps updating rows, those tables are repaired again and again, and their views are `stale` with the cause. `crossfeed check` warns of that on a replica.

Test: `test_cascade_that_a_replica_of_an_older_primary_omits_is_a_gap` in `tests/sources/mysql/test_failover.py`.
