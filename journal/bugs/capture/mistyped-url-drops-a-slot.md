# A mistyped URL dropped another shard's slot

**Found by:** the independent tester of the connectors' fixes. It was a regression of [the fix for clones](reordered-clones-keep-a-slot.md).

**Symptom:** After a restart of the server, shard 0's URL was edited to lead to shard 1's database, whose capture started late. Shard 1 lost its slot.

**Cause:** Stored locations that differed were taken as proof of another server. A restart changes them too.

**Fix:** Both URLs are queried, and the slot is dropped only if they lead to different servers.

**Test:** `test_slot_is_dropped_once_its_shard_has_a_log_in_a_clone`
