# An open load of a new partition or child held the whole shard

The independent tester of the PostgreSQL fixes opened a load right after creating a partition, with `TRUNCATE`, and after
creating an inheritance child. Capture waited for the partition's lock in `pg_relation_size`, and for the child's writer.

A locked partition now counts as possibly non-empty. If it must be read and the lock lasts 5 s, or a new child's writer
lasts that long, the table gets a gap and the log goes on. Cost: a repair of that table in those cases.
Test: `test_open_load_of_a_new_partition_or_child_does_not_hold_other_tables`.
