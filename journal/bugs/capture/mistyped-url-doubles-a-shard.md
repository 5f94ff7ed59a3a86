# A mistyped URL doubled a restarted shard

> Superseded by [A URL that was edited to another shard's restarted server doubled its rows](edited-url-of-a-restarted-shard.md).

**Found by:** the independent tester of the cluster's fixes. afdb2f6 has it too.

**Symptom:** Shard 1's server restarted while its capture was down, and shard 0's URL was edited to another spelling of shard 1's. The view had that shard's row twice.

**Cause:** Shard 0's capture compared its locations only with shard 1's stored ones, which include the server's earlier start time.

**Fix:** After an edit of its URL, a capture also queries the URL of each shard that has the same database identifier, and compares the present locations.

If that URL is unreachable from this capture, a new log is refused in a database that has the other shard's slot.

**Cost:** A clone with a copy of that slot also waits, until the other URL answers or the copy is dropped.

**Limit:** Without that slot, as in other stores or on a promoted standby that lacks it, only the stored locations are compared. Waiting would stop, for good,
clusters in which each capture reaches only its own shard. Nodes whose files share no URL have the same limit.

**Tests:** `test_edited_url_of_another_shards_restarted_server_is_refused`, `test_clone_with_a_copy_of_another_shards_slot_is_captured`, and
`test_edited_url_of_an_unreachable_shards_restarted_server_is_refused`, whose cases without a slot are expected to fail.
