# STOP-7: a lock on one table kept a new enum value from being recorded

The independent tester of migrations added an enum value and then held a long migration of another table. Capture waited
for the coordinator, which describes each table of the shard, and `pg_relation_size` waited for the migration's lock.

The estimate of a locked table now uses `relpages`, so describing a table waits for no lock.
Cost: an older estimate in that case. Test: `test_builds_are_updated_while_another_table_is_locked`.
