# `status` showed a removed shard's capture as missing

**Found by:** the independent tester of the cluster, as a single observation.

**Cause:** A role expects the most nodes that it has had in 15 minutes, also if the definitions no longer have work for them.

**Fix:** That count is limited to the configured shards for captures, and to none for exporters if no view is exported.

**Test:** `test_first_shard_is_released_by_a_reload_and_cannot_be_removed_while_stopped`
