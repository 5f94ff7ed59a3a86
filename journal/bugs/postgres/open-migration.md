# LIMIT-11: an open migration held a whole PostgreSQL shard

The manual listed this as a limit, and a test confirmed it. A transaction that has altered a used column may have its
commit in the log before the catalog shows it, and capture gave no checkpoint for any table until it had ended. An open
writer of a newly added table held the shard in the same way.

The doubt concerns only that table. After 5 s the log goes on, and each checkpoint has an error for the table, so its views
skip those positions. The log still waits while it has a transaction that is not yet visible, since that may be the
migration itself, with rows in another layout. A new table's open writers are stored, so they outlast a session.

Cost: none. An open `ALTER PUBLICATION` concerns all tables, and still holds the shard.
Tests: `test_open_migration_holds_back_only_its_table`, `test_only_a_new_table_waits_for_its_open_writer`,
and `test_held_tables.py` on a running pipeline.
