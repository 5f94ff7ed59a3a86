# A dropped sibling deleted rows of a newly attached default partition

The independent tester of PostgreSQL left this as a lead, and a test confirmed it. If a sibling is dropped between a
reading of the catalog and the read of an attached default partition, that read can return rows with the sibling's keys.
The next reading then deleted those keys, and their inserts in the log were ignored because the read had them.

A removal that is found before the log has passed the read of a default partition is now a gap in that table.
Cost: a repair in that case. Test: `test_sibling_that_leaves_just_before_a_default_partition_is_read_is_a_gap`.
