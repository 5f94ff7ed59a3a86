# After an upgrade, a partition with rows still counted as empty

The independent tester of operations let an earlier release miss an attached partitioned table, upgraded, and ran
`verify --repair`. Truncating a sibling then emptied the view, and dropping a leaf left its rows. The earlier release had
stored those leaves as empty, and `verify --repair` does not reach capture's state.

The state now has version 2. A session that finds version 1 forgets all such entries, and reports a gap for each table in
which one of them has a non-empty file. So the missed rows are also restored without a command.

Cost: a comparison of that table at the first start, also if the partition got its first rows during the upgrade.
Test: `test_partition_that_was_stored_as_empty_is_repaired_and_not_trusted`.
