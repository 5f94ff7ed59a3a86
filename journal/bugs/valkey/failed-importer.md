# ROW-25: a failed primary without slots was assumed to have no keys

The independent tester of the stores paused a new primary during its first import, and its keys left the view.
`list_primaries` skipped every failed node without slots.

It now fails if the answering node is migrating a slot to such a node, and every primary is asked. Cost: the views are
`stale` meanwhile. Test: `test_failed_target_of_a_first_migration_is_not_skipped`.
