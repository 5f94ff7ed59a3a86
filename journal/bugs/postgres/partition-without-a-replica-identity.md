# Publishing failed the updates of a new partition

**Problem.** A partitioned table whose only key is `REPLICA IDENTITY USING INDEX` was accepted. A new partition inherits the index, but
not that setting, and is published with its parent. So the application's updates of it failed with 55000. An expected failure showed that.

| Option | Result |
|---|---|
| Capture sets the identity, or unpublishes the table | Writes fail for about a second, and for as long as capture is stopped |
| Publish each partition on its own | A new partition's first rows are not logged, so each one needs a scan |
| **Refuse, as for a keyless partitioned table** | Chosen. Such an index is unique, covers the partition key and has `NOT NULL` columns, so its columns can be the primary key. The message has that statement |

`allow_partitions_without_primary_key` is for users who followed the earlier manual, and set the identity in the transaction that creates a partition.

**Cost.** After an upgrade, such a table's views are `stale` until the key or the setting is added. On a pipeline that was restarted without the setting,
the shard's other view was delayed by 2 s, and the refused one was repaired 2 s after a reload with it.

**Test.** `test_partitioned_table_needs_a_primary_key_unless_the_source_allows_an_index`.
