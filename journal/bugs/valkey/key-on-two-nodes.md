# STOP-22: a key on two nodes stopped a Valkey cluster's source

The independent tester of the stores let one `MIGRATE` time out, and wrote to the key. Capture took the two values for a late stream,
and waited for a delete that never came.

If the streams have no such delete up to their heads, the value of the node that serves the slot now counts. That choice is stored with
the position, so that the next difference starts from the published value. Dropping the other copy was rejected: clients see it if
the first is deleted. A delete now always waits for the other streams, since the leftover copy would otherwise show before its
replacement arrives. Test: `test_key_on_two_nodes_has_the_value_that_clients_see`.

The tester of the connector fixes aborted such a migration and deleted the key, and the leftover copy's old value came back. A key that one node has deleted and
another still has now counts only if a holder serves or imports its slot. The claims are read before the streams' heads, so a slot that has moved on shows as a delete.
Test: `test_copy_left_by_an_aborted_migration_does_not_outlive_a_delete`.

The remaining cases are in [aborted-migration.md](aborted-migration.md).
