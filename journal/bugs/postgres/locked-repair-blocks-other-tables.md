# The repair of a locked table blocked the scans of all other tables

The second tester of the connector fixes held a `CLUSTER` of a new partition open. An unrelated table's repair did not finish in 65 s.

Scans run in turn. The locked table's scan came first, reached `lock_timeout`, and ended the session, so each session did the same. A lock timeout is now a
`TableLockedError`, and capture goes on with the other scans. It then tries the locked table again in the same session.
If that scan has already stored an object, the session still ends, but only after the other scans are registered.

Cost: other scans wait 5 s for each locked table. Tests: `test_repair_of_a_locked_table_blocks_no_other_repair`,
`test_backfill_of_a_locked_table_without_a_key_blocks_no_other_backfill`.
