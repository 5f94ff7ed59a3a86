# STOP-9: a view change during `VACUUM` stopped the shard

The independent tester of PostgreSQL added and removed a view while its table was being vacuumed. `ALTER PUBLICATION`
needs the same lock, and a session read no log until all changes to the publication had succeeded.

The publication is now changed one table at a time. After a lock timeout, a table to add, or whose filter must change, is
left out with a table error. A table to remove stays published, and its changes are ignored. The session ends once
`pg_locks` shows the lock gone, and the next one makes the change.

Cost: each session that meets such a lock starts 5 s later, which also lets the server cancel an autovacuum.
Tests: `test_publication_is_changed_once_a_vacuum_releases_its_lock`, `test_filter_is_changed_once_a_vacuum_releases_its_lock`.
