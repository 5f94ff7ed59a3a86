# An open GRANT on a schema held all of its tables

The independent tester of the PostgreSQL fixes left a transaction open after `GRANT USAGE ON SCHEMA`. Every view of the schema
waited for it. This was a regression from [the wait for renames](rename-before-visible.md).

Cause: `GRANT` and `RENAME` update the same row of `pg_namespace`, and its new version is not visible.

Fix: `RenameSchema` keeps its lock on `pg_namespace` until the transaction ends, and `GRANT` releases it. A transaction that has
updated the row is ignored only if nobody holds that lock and the transaction is still in progress after that was read.

Cost: one query of `pg_locks` for each batch meanwhile. Tests: `test_open_grant_on_the_schema_holds_no_table`, and
`test_no_checkpoint_passes_ddl_whose_commit_is_not_yet_visible` for the lock.
