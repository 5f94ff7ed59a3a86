# A version had half of a transaction that swapped tables

The independent tester of PostgreSQL swapped a table by `RENAME` and updated another in one transaction, whose commit waited
for a synchronous standby. A `fresh` version had the update with the old table.

Cause: a commit is in the log before the catalog shows it. Capture waits for each open transaction that has touched a
table's catalog rows, but the list of those rows had none that holds the table's name.

Fix: the list includes the rows of the table's row type and of its schema. `RENAME`, `SET SCHEMA` and `ALTER SCHEMA` update
one of them. The row in `pg_class` was rejected: an open `ADD COLUMN` or `TRUNCATE` would then hold the shard for 5 s.

Cost: an open `OWNER TO` holds the table too. So did [a `GRANT` on the schema](open-schema-grant.md).
Test: `test_no_checkpoint_passes_ddl_whose_commit_is_not_yet_visible`.
