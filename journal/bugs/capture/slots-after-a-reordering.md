# Slots of reordered URLs blocked capture, or stayed

**Found by:** the independent testers of shard changes.

| Trigger | Symptom |
|---|---|
| Two URLs are swapped, and neither server has a free slot | The view stayed `stale`. Each shard dropped its old slot only after it had created its new one |
| One server is down during the swap, and capture restarts before it returns | The old slot retained WAL for ever |
| `drop --abandon-source` follows a reordering | The live server kept its slot |

**Cause:** A slot's name has the shard's index, and only the capture with that index would drop it, through a URL that it no longer had.

**Fix:** Before each session, capture drops the slots that its database has for other shards, if their records show that they have abandoned the log or read
another database. A shard whose previous URL belongs to another abandons its log without first checking its new server. `drop` releases every index in each database.

The release used to check the slot's database and then drop it by name. Slot names are server-wide, so it could have hit a slot that the other capture had just created
in another database. Both are now one statement.

**Cost and limits:** One more connection at the start of a session of a sharded source. A swap that is undone causes a repair even if the new server was never reached.
URLs that are both edited and swapped still need a free slot.

**Tests:** `test_urls_are_swapped_without_a_free_slot`, `test_old_slot_is_released_if_its_server_is_down_while_urls_are_swapped`,
`test_abandoned_source_releases_its_reachable_shards`
