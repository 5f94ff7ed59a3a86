# A locked partition kept its filter while its parent was captured

The independent tester of the PostgreSQL fixes replaced a filtered view of a partition by a view of its parent during a
`VACUUM`. The parent's view lost changes for good. The fix of STOP-9 postponed the filter's removal, and the check for
filtered partitions knew only the filters of captured tables.

The catalog now has every relation's own row in the publication. A table with a filtered partition or child is deferred
until that filter has gone. Cost: one more catalog query per session.
Test: `test_parent_waits_while_a_locked_partition_has_a_filter`.
