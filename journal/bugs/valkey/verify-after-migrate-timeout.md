# `verify` rejected a right view after a `MIGRATE` had timed out

**Found by:** the independent tester of the connector fixes.

**Cause:** The key was on both nodes. Capture takes the owner's value, but the table reader returned both, in the order of the node IDs.

**Fix:** The reader omits a key of an imported slot if the slot's owner has it too.

**Test:** `test_table_reader_gives_each_key_as_clients_read_it_during_a_migration`
