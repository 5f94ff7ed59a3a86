# Changes were lost once the config server became a shard

**Found by:** the independent tester of the connector fixes. After `transitionFromDedicatedConfigServer` and a migration, a `fresh` view lacked 50 of 100 updates.

**Cause:** On MongoDB 8.3, a change stream that is already open delivers no event of that shard, also with a plain driver. Capture saw the new name in its
heartbeat's reply, but checked only for removed ones.

**Fix:** A name that the session did not start with ends it, and the next stream starts at the checkpoint. A position needs a later heartbeat, so none passes
a change on the new shard. That assumes that the router knows the shard by that heartbeat. It does in the test, where another router adds the shard.

**Cost:** One reconnection for each added shard. A view that has already lost changes needs `verify --repair`.

**Test:** `test_changes_on_a_config_server_that_becomes_a_shard_are_captured`
