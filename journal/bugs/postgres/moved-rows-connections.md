# Recovering moved rows took two spare connections

The independent tester of PostgreSQL left this as a lead, and a test confirmed it: with a role limited to two connections,
a backfill during which a key changed never ended. `MovedRows` held one connection for its snapshot, and waited for another
to emit a barrier. The barrier now uses the session's reserved connection.

Cost: none. Test: `test_moved_rows_are_recovered_with_one_connection_for_scans`.
