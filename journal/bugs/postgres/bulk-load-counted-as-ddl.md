# An open bulk load counted as harmful DDL

Found by the tester of the connectors' fixes. Two ordinary transactions made their table's views `stale` while they were open, for 65 s until the test ended. Release 0.4.0 kept them `fresh`.
The cause is [the evidence for invisible DDL](invisible-ddl.md).

| Transaction | Taken for | Now also required |
|---|---|---|
| `TRUNCATE`, `INSERT` and `ANALYZE` of a table | A first child: a new `pg_class` row, a share update exclusive lock, and an exclusive one | The exclusive lock is on an invisible relation, or on one with an updated row in `pg_attribute`, as `INHERIT` leaves |
| `TRUNCATE` of a partition, and `DROP TABLE` of a staging table | A rewrite: an exclusive lock, and a dropped type | That type was never visible, like that of a rewrite's transient table |

Still open: the first also waits if it creates a relation, such as a temporary table or an index, and the second if it drops a table that it has created.
Locks do not say what an invisible relation is, and the locks on `pg_inherits` are released before the commit.

Test: `test_open_harmless_ddl_holds_no_table` in `tests/sources/postgres/ddl/test_invisible_ddl.py`, with the two open cases as expected failures.
