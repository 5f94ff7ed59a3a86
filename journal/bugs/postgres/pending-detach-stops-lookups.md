# A pending detachment failed every lookup

The independent tester of PostgreSQL let `DETACH PARTITION CONCURRENTLY` time out. The next lookup in that table stopped its
view, with no message.

Cause: the reader checks that each partition in its snapshot still belongs to the table. It counted one whose detachment is
pending, which `pg_partition_tree` and queries omit. So it rejected every snapshot, however new.

Fix: it omits those partitions, as the catalog's query does. Cost: none.
Test: `test_lookup_omits_a_partition_whose_detachment_is_pending`.
