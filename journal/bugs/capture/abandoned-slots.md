# SEC-6: slots that nothing released

> Superseded in part by [A replaced URL kept its slot](slot-at-a-replaced-url.md).

Known from the manual, apart from the removed shard. Each case retained WAL until an operator noticed.

| Case | Cause | Fix |
|---|---|---|
| A source or shard leaves the file of a stopped pipeline | URLs are not stored, so nothing can reach the slot | `crossfeed run` refuses that file. It accepts one whose removal is already applied, so a restart never fails for a server that is gone |
| All captured tables are dropped | That looked like a wrong URL | A database that has the pipeline's slot is the right one. Its builds are frozen, and capture releases the slot |
| A shard that is not the last is removed | The later shards move down, and only the last index was released | Once a session has opened in another database, capture drops the slot and publication in the previous one |

The previous URL can lead to the new database, as after a change of DNS, so its identity is checked before the drop.
The tester of the cluster's fixes saw that slot names are server-wide, so the first version dropped the new slot if both databases were on one server.
The drop now leaves a slot of another database alone.
A physical clone has the same identity, so it is told apart by its server's start time, which is read before and after that of the new server.

Not covered: a URL that is replaced while capture is stopped. Capture logs the previous database, but has no credentials for it. Three fixes were rejected.
Storing them would put secrets in etcd. Storing only the address would send the new password to a host that may have a new owner, or that a writer of etcd chose.
Refusing the file would break the documented restart with a new primary's URL. This has an expected failure, `test_slot_is_released_after_a_url_is_replaced_while_stopped`.
Tests: `tests/cli/test_removed_shards.py`.

**The load program:** `operations_load.py` can kill the pipeline before a shard's removal is applied. It then counts the refusal "shard 1 has left the file"
as a violation (seeds 4101 and 4105). That refusal is this fix. A copy that follows its hint passes, and an independent tester confirmed that the copy drops no check.
