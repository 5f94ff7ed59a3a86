# `drop --abandon-source` for one dead shard abandoned all shards

**Found by:** a lead of the independent tester of the cluster, reproduced by a developer.

**Cause:** The option names a source, and `drop` contacted none of its shards. The live ones kept their slots, unless a `drop` without the option had
come first. With lost metadata, that earlier `drop` failed before it released anything.

**Fix:** Each shard of an abandoned source with several URLs is contacted, and only those that fail are abandoned. A source with one URL is still not
contacted.

**Cost:** One connection timeout for each dead shard.

**Test:** `test_abandoned_source_releases_its_reachable_shards`
