# A backup that lacked only the last commits took readers back

> Superseded in part by [the restore from objects](../../decisions/storage/restore-from-objects.md).

Supersedes in part: [the new era](restored-metadata-starts-a-new-era.md), [the detection during outages](restore-detection-during-outages-and-stops.md)

**Problem.** The history's copy followed the commits by up to 0.25 s, and by a whole outage of the object store. If every node crashed and the metadata was restored from a
backup of that time, nothing showed the loss, and a new gateway served earlier versions.

## Options

Take a backup just before the last write of a commit. Unless a later write reaches the bucket, the restored stores equal those of a crash at that moment. So either readers wait for such a
write, or the commit's contents survive in one of the stores, and are applied after a crash too.

| Option | Result |
|---|---|
| Commit, copy, and let each gateway wait for the copy | A gateway that cannot read the bucket does not know whether another has served the commit. An outage would fail queries |
| Roll a leftover manifest node forward | Nothing on a version's path, but a version that only moves a position has no node, and the backup can lack the node's segments |
| Withhold the views after every unclean stop, until the sources answer | Fails queries when a source is down during a restart |
| Raise the generation after every unclean stop | Keeps the letter of the guarantee. The rows still go back |
| The writes in the bucket, then one commit | Saves one of three requests. But the backup can predate the capture records to which the writes refer, and a fenced writer's object looks like a lost commit |
| **Prepare in the metadata store, copy the counter, then apply** | Chosen. A backup with the prepared commit is one consistent state, so applying it needs no check. Readers see only applied commits, and have no new rule |

It is a wrapper of the coordinator's metadata store, so it covers the catalog, the views and the served records whatever their format. The task that counted commits, and the flush at SIGTERM, are gone.

**Copies have unique names, and are found by a listing.** Two alternating names were on no critical path before. Now a write that hangs in MinIO would lock its name for 20 s, and a hedged write that arrives late
would replace a newer copy. The listing also saves the 0.76 s of a missing copy. It needs a store whose listings show every finished write, as S3, GCS and MinIO document. The record includes the coordinator's
epoch, so one that was paused since the backup cannot count past its successor's copy.

## Cost

Sequential commits of 1.5 kB, as the medians of three alternating runs of 100, on a machine with a load average of 40 to 70. They are upper bounds: three requests take the place of one.

| Stores | Before, ms | After |
|---|---|---|
| SQLite and files in memory | 0.1 to 0.2 | 5.2 to 6.4, mostly waits for a core |
| The same on a saturated disk | 12 to 15 | 30 to 52 |
| etcd and MinIO, which needs a second write as a barrier | 5.9 to 7.0 | 36 to 41 |

With query nodes a version pays that twice, because the served record is a commit too. 16 concurrent writers shared 50 copies for 400 commits, at the same total rate as before.
A pipeline with no commit makes no request to the bucket. Otherwise it writes one empty object for each batch of commits, instead of at most four a second, and lists and deletes once in 10 s.

**An idle view no longer moves its position while the object store is down.** It stays queryable, and is `stale` with that cause, like every view that has a change. No design avoids this: a backup from before
the outage cannot be told from a crash at its start, so a position that was served meanwhile would be lost.

Not done: preparing and copying while the manifest is written. That would hide two of the three requests, but a roll-forward would have to check that the manifest exists.

**Tests:** `test_no_backup_and_crash_take_a_reader_back` crosses every moment of a backup with every moment of a crash. `test_backup_from_an_outage_of_the_object_store_takes_no_position_back` uses a cluster.
