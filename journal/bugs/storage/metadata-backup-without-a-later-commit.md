# A snapshot of etcd that lacked only a capture's or an export's writes counted as current

**Found by:** the independent tester of backups, with three scripts. Each showed its bug again before the fix, and passed after it.

| The snapshot is from | Effect |
|---|---|
| An outage of the workers, before a capture's restart | Capture wrote a segment's name again, and the coordinator kept the old header. **A `fresh` view lacked a committed insert for good**, and another was `stale` with a false checksum error |
| An outage of one of a view's two sources | The other's stored segments were ignored, although its slot had advanced. It was repaired in generation 2 |
| Between a version and its export | The export stopped at its own commit, as that of "another writer" |

**Cause.** Only the coordinator's commits increment the history record. Nothing compared the other records with the objects, so they went back, and their writer numbers repeated.

**Options**, by reasoning. Counting captures' writes in the history would serialize all shards on one key. A random suffix in segments' names would end only the first effect. Marking the metadata as outdated cannot work when it is one batch behind,
which is also the state after any crash.

**Fix.** A capture that takes over continues from the objects' record if that is later, before its first session and its first deletion. That is as safe as in a restore: such a record continues the last committed one.
Its writer number then exceeds that of every object. An exporter does the same, and numbers its copies above the last one.

**Cost.** Two listings and one or two reads for each takeover. If one of a shard's two buckets cannot be listed, capture goes on from the metadata, with a writer number from the clock.

**Tests:** tests/cluster/runtime/test_restoration.py, and `test_table_continues_from_a_backup_of_the_metadata_with_the_same_view`.
