# The scan of a locked table ended capture's session every 6 s

A tester of [the fix for locked repairs](locked-repair-blocks-other-tables.md) saw the shard's other views turn
`stale` at each reconnection, for as long as the lock lasted.

Two kinds of scan were never retried in their session, and did the same in each new one:

- That of a table without a key. The restriction had no cause: the session keeps the table's changes from its first
  checkpoint until the scan has ended, so a later snapshot is compensated like the first.
- The repair of several mirrors that disagree, which stored their deletes before it read the source. It now reads first.

What remains: a lock that begins after a backfill has stored its plan ends the session once. The next one waits in place.

Cost: none. Tests: `test_backfill_of_a_locked_table_without_a_key_blocks_no_other_backfill`,
`test_repair_of_a_locked_table_stores_no_object_that_would_prevent_a_retry`.
