# DATA-4: DDL that was logged but not yet visible

The independent tester of failover gates created a table's first inheritance child, and inserted into both tables, with a healthy synchronous
standby 150 ms away. In a rerun, 5 of 6 such transactions were served with the parent's row alone.

There were two causes.

1. The catalog was read, then the gate waited until the part's transactions were visible, and then the part was decoded with the older catalog.
   Now a part is decoded only with a reading whose snapshot shows all of its transactions. That covers *every* kind of DDL in a transaction
   with logged rows, such as a dropped key followed by a duplicate.
2. A transaction without logged rows is not in pgoutput's stream at all. It was recognized only by the `xmax` of a list of catalog rows.

For the second cause I wrote the test first, with 14 statements. 11 passed a checkpoint on the old code:

| DDL | Evidence now |
|---|---|
| A first child, by `CREATE` or `INHERIT` | The parent's `xmax` in `pg_class`, or a former child's flag, and then a share update exclusive lock on it |
| `SET UNLOGGED` or `SET EXPRESSION` on a partition | An exclusive lock on it, and one on a dropped row type. Only a finished rewrite has that, so an open `TRUNCATE` or a running `VACUUM FULL` holds nothing |
| A composite type's fields | An exclusive lock on its relation |
| A renamed object that `regclass` or its like names | The `xmax` of all objects of that kind. For roles, the lock on `pg_authid` |

| Option | Verdict |
|---|---|
| Ask whether the transaction has written its commit | No ordinary role can. `pg_xact_status` says "in progress" during the wait, and `wait_event` is hidden |
| Hold a table behind any exclusive lock or any `xmax` in `pg_class` | Every `TRUNCATE` with a bulk load would stop its views |
| Query `pg_locks` for every batch | One more request for each batch of every source. Instead the locks are read only if the catalog shows partitions, a composite column or a running writer of the `pg_class` row, and then the catalog again |

Cost: one more reading of the catalog for a part whose last commit was still invisible. Tables with a column such as `regclass` now wait for open DDL on
any object of that kind. The wrong rows lasted only until the table's repair, so an upgrade has none to correct.

Tests: `tests/sources/postgres/ddl/test_invisible_ddl.py`. 12 of its 19 failed before. The other seven are cases that already held, and harmless DDL that must hold nothing.
