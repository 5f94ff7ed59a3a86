# A ClickHouse pre-filter served rows that `FINAL` had replaced

**Found by:** the independent tester of the stores.

**Symptom.** A `ReplacingMergeTree` was partitioned by a column that a view filtered, and 1,000 of 5,000 rows moved to another partition. The view kept all 5,000 and was `fresh`,
and `verify` found no difference. The server was 26.1 with default settings, or 26.12 with `compatibility = '25.8'`.

**Cause.** The predicate is in the `WHERE` of a `FINAL` query. The server pruned partitions by it first, and never read the newer version. A skip index can do the same.

| Option | Result |
|---|---|
| Set or require `defer_partition_pruning_after_final` | Would refuse the servers that lack it, and does not cover skip indexes |
| Push down only conditions on the sorting key | Every poll would transfer the changes of rows that no view needs |
| **Wrap the clause in `identity`, which index analysis does not look into** | Chosen. 4,000 rows on both servers |

A clause stays visible if the engine does not merge, or if its columns are plain leading elements of the sorting key, which all versions of a row share.
The condition on the sign of a `VersionedCollapsingMergeTree` is hidden too.

**Cost.** Such a clause no longer prunes partitions or granules of a merging engine. **Upgrade.** The first poll compares its hashes with the right rows, so it needs no repair.

**Test:** `test_condition_does_not_prune_the_version_that_replaces_a_row`
