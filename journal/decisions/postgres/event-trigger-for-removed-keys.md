# An optional event trigger unpublishes a table that loses its key

**Problem.** PostgreSQL fails the updates of any published table without a usable replica identity. Capture unpublishes such a table within
about a second, but not while it is stopped. Only code inside the migration's transaction can close that window.

| Option | Result |
|---|---|
| Crossfeed installs a trigger | It needs a superuser, and would run in all of the application's DDL without consent |
| A trigger that rejects the DDL | It blocks migrations, including one that drops a key and adds another |
| **A documented trigger that unpublishes** | Chosen. The views become `stale` and are repaired, as when capture does it |

It follows partitions through `pg_inherits`, since `pg_partition_tree` locks them and would make DDL wait for unrelated tables. It is
`SECURITY DEFINER`, because a migration's role rarely owns the publication. It does not fire on `CREATE TABLE`, which would unpublish a parent just before
its new partition gets an identity.

**Cost.** With 100 published tables, an `ALTER TABLE` took 1.06 ms instead of 0.38 ms (medians of 60).

**Tests.** `tests/sources/postgres/ddl/test_source_writes.py` executes the SQL block of the manual, and also asserts the failure without it.
