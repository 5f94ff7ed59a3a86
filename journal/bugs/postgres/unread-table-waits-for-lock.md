# A write to an unread published table waited for any table's lock

The independent tester of PostgreSQL had a partitioned table captured, and a table in the publication that no view reads.
While a migration locked a third table, a write to the unread one stopped the whole shard.

Cause: an unknown relation in the log may be a partition that has left, so capture asks whether it is still published.
`pg_get_publication_tables` locks every published table. Its timeout ended the session, and the next got the same message.

Fix: the question is put to `pg_publication_rel` and `pg_publication_namespace`, for the relation and its ancestors.
Cost: none. Test: `test_write_to_an_unread_published_table_waits_for_no_lock`.
