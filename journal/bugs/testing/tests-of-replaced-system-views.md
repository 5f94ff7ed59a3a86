# Tests that read a replaced view, or a log that was being deleted

The product was right in both cases.

**The private PostgreSQL's system views.** `pg_stat_activity`, `pg_locks` and `pg_terminate_backend` were changed to concern clients' sessions. Three tests
used those views to wait for a backend of the private server, so they waited until their timeout. They now call `pg_lock_status()` and
`pg_stat_get_activity(NULL)`, on which PostgreSQL's own views are defined. The test of privileges calls the renamed `backend_terminate` and `backend_cancel`.
After a change to `setup.sql`, search `tests/serving` for each name that it replaces.

**The history of an exported table.** `DeltaTable.history()` lists the commits and then reads them, the oldest last. With `retention_seconds = 15` and a load
average of 60, garbage collection deleted an expired commit in between, and the client raised `FileNotFoundError`. The test now lists again, and fails if
the same commit is missing twice.
