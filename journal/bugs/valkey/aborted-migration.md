# An aborted Valkey migration left rows in the view, and its resumption lost rows

The tester of the connector fixes found that a copy on the target outlived its original's delete and the abort. The developer's tests of that showed two more cases.
Keys that had really migrated stayed in the view after the abort, although no client could read them. And if capture read or scanned the target after the abort, those
keys counted as absent, and were missing for good once the migration was resumed.

The cause is the same: `CLUSTER SETSLOT` changes which keys exist for clients, and a primary without replicas does not log it.

- Each node now keeps, in memory, its keys outside the slots that it serves, and each cut asks such a node for its slots. A key whose slot is neither served nor imported,
  and which no command up to the stream's head may change, is hidden as before. The resume token has only a flag, after which a session checks all the node's keys. The earlier
  attempt had assumed that it must list every migrating key.
- The token has the slots in which a node has refused a read. When the node serves or imports one, it is scanned.

Keys with a later command wait for a later cut. Advancing the stream to that command might find no cut during a fast resharding, since more slots move on at each step.
The first version looked only for a later delete, and so could hide a key that was renamed just before its slot moved.
Test: `test_key_that_is_renamed_before_its_slot_moves_has_one_row`.

Cost: a CRC for each written key, and one `CLUSTER NODES` a second for each written node, or one for each cut while it migrates or deletes keys, or has a refused slot. The names of hidden keys are in every
resume token until the migration is resumed or they are deleted. A slot that returns to a node can cost one needless scan.

Tests: `test_migrated_key_is_a_row_only_while_its_migration_is_not_aborted`, and the case `delete abort` of `test_copy_left_by_an_aborted_migration_does_not_outlive_a_delete`.
