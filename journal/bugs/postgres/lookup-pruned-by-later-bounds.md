# A lookup was pruned by bounds that were newer than its snapshot

The independent tester of PostgreSQL moved rows from a default partition to a new one in one transaction. Versions just before
that commit lacked the joined rows.

Cause: the rows are in the default partition in the lookup's snapshot, but the server plans with the present bounds, and skipped
it. A partition that is attached again with other bounds, and a new `CHECK` on a partition, had the same effect.

Fix: a lookup turns pruning off if any present link of the partition tree is not the one that its snapshot has, and always
turns `constraint_exclusion` off. Rejecting the snapshot would instead delay views at each routine new partition.

Cost: such a lookup probes every partition's index. After a `DETACH` that was rolled back, that lasts until `pg_inherits` is
frozen. Test: `test_bounds_and_constraints_after_the_position_hide_no_rows`.
