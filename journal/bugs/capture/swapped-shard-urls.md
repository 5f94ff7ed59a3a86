# Swapped shard URLs doubled one database's rows, and left two slots

**Found by:** a lead of the independent tester of the cluster, reproduced by a developer.

**How it showed:** Two Valkey shards of 1 and 200,000 keys were swapped. For over 2 s the view was `fresh` with the one row twice, and none of the others.
PostgreSQL and Delta Lake stayed exact. But a swap of a stopped pipeline's PostgreSQL URLs left each server with its old slot, even after `drop`.

**Causes:** Valkey's connector compares a new server with its copy of the keys inside the session, and reports no gap. So the views did not wait for the
slower shard. A slot's name has the shard's index, and a capture that starts has no previous URL with which to release it.

**Fix:** The record has a digest of the last session's URL. If another shard of the file has that URL, capture reports a gap before it gives up its
locations, which hold the other shard back until then. All pending repairs of a view are one version. The same URL releases the old slot.

The tester of this fix also respelled the URLs, and got the duplicates again. An edited URL of a sharded source is now a gap too if it has none of the
previous locations, unless the database has the same identifier.

That tester also ran `drop` between the swap and the next start, which left both slots. It now uses the previous URL too
(`test_drop_releases_shards_whose_urls_were_swapped_after_the_stop`). A server that was down at the swap kept its old slot too, since the release had one
attempt. It is now repeated while the URL is another shard's (`test_old_slot_is_released_if_its_server_is_down_while_urls_are_swapped`).

**Cost:** Pointing one of several Valkey shards to its promoted replica, or a Delta Lake shard to a moved directory, causes a repair.

**Limits:** The old slots stay if a stopped pipeline's URLs are swapped and also respelled, or if `drop` then lacks the metadata or abandons one of them.
So does that of a server which is still down when capture restarts. Releasing it before the session opens was rejected: a capture need not reach other shards.

**Tests:** `test_no_version_has_one_database_twice_after_urls_are_swapped`, `test_slots_are_released_after_urls_are_swapped_while_stopped`
