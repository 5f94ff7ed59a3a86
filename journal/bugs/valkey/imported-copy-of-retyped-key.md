# An imported copy replaced a key that had changed its type

The independent tester of the operator's tools let a `MIGRATE` time out, and then replaced the owner's hash by a string. The view and `verify` returned to the target's old hash.
Both took a key that is no row on its owner for one that has left it, but the owner redirects clients only if the key does not exist.

For a key that only an importer has as a row, capture and `verify` now ask the slot's owner for its `TYPE`. If another table captures that type, the key is a conflict, and only the owner's rows count.
A first version checked every written key outside a node's slots, and dropped one that had been renamed before its slot left. An existing test caught that.
Cost: one `TYPE` for each migrated key. The answer is as of the request, so such a row can leave or return one version early.
Test: `test_imported_copy_is_no_row_while_the_owners_key_has_another_type`.
