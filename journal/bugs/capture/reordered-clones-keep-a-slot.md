# Reordering physical clones left a slot

**Found by:** a lead of an independent tester, reproduced by a developer.

**Symptom:** The URLs of two PostgreSQL servers that were copies of one data directory were swapped. The view stayed exact, but one server kept its old slot, which retained WAL.

**Cause:** Another shard's slot was dropped only if that shard had no log, or one in a database with another identifier. Clones share the identifier, so
the shard that started its new log first was never released.

**Fix:** A slot is also dropped if its shard's log is from that shard's present URL, and that URL provably leads to another server.

**Cost:** If that server does not answer, the slot stays until the next session, with a warning. [The first form](mistyped-url-drops-a-slot.md) had no such proof.

**Test:** `test_slot_is_dropped_once_its_shard_has_a_log_in_a_clone`

The same tester's other leads lost no rows on real servers:

| Lead | Result |
|---|---|
| URLs that differ only by user are swapped | The view is `stale`, as if the URLs led elsewhere. After the edit that the hint asks for, it is exact and no slot is left |
| A mistyped reordering is undone | Both shards are repaired, and the view is exact. [That cost is known](slots-after-a-reordering.md) |
| Stored `writer_xids` after a failover | The new primary knows them, because a later marker precedes the checkpoint. A gap discards them. Test: `test_failover_ends_the_wait_for_a_new_tables_open_writer` |
