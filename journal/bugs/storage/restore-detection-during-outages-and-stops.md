# The detection of a restore failed queries during an outage, and missed the newest commits

> Superseded in part by [the coordinator's confirmation](renewal-confirmed-a-backup.md).

> Superseded in part by [two-phase commits](backup-of-the-last-commits.md).

A second tester's finds in [the detection of outdated metadata](restored-metadata-starts-a-new-era.md).

## An outage of the object store failed queries

**Problem:** After 2 s without a check, a gateway had to read the history's copy. So a pause or an etcd election during an outage of the object store failed
every query until the store was back, where release 0.3.0 served `stale` rows. No standby could take a lease either.

| Option | Result |
|---|---|
| Serve if the copy is unreadable | Rejected: a gateway that was paused since the backup would serve its old rows. The test with a dead object store shows that case |
| Take leases without the copy | Rejected: that holder would overwrite the lost history's objects once the store is back |
| etcd's cluster id or term | Neither need change in a restore |
| **Accept the renewal of a lease instead of the copy** | Chosen. A holder has passed the check, and its compare-and-swap fails in a store that lacks its last write |

The copy gets 0.5 s first. So the first query after a gap waits for that and for the next renewal, and only if the object store fails or hangs. A late copy still counts at the next check.

**What remains:** With no live coordinator, capture or exporter, a gap and no object store, queries fail: nothing then tells a restore from a pause. A start of all nodes without the
object store opens no gateway port; release 0.3.0 opened it, and had no rows to serve. A renewal misleads only if its holder was also cut off from before the backup until after
the restore, the copy is unreadable, and every node that saw later commits is dead.

## The newest commits were not counted

| Case | Fix |
|---|---|
| During an outage of the object store the record stopped too, although versions that only move a position go on | The record and its copy advance in separate tasks |
| A snapshot is taken, and etcd is stopped within 0.25 s, while nodes run. The docs promised detection, and the record was equal | A gateway compares each read with the versions that it had served before that read |
| After an outage of etcd, the increment hung for 1.5 s or waited 1 s to retry while later commits succeeded. The existing restore test failed once in that window, with my first version | Attempts start every 0.25 s, and may overlap. Each costs one more small read |
| A snapshot is taken, and the nodes are stopped within 0.25 s | At SIGINT or SIGTERM the coordinator fences itself, counts and copies. `crossfeed run` sends it SIGTERM. That takes 2 s at most |

**Wrong first version:** with the record independent of the object store, a coordinator with an unmounted volume took its lease again each second, incremented the record each time, and would have
passed the copy. A new coordinator now increments only if a commit follows the record. So a restart of an idle pipeline also leaves its backup current.

**Wrong second version:** the first copy waited for a full check, which needs etcd and read a missing copy twice, at 0.76 s each. After an outage of etcd in a pipeline's first
seconds no copy existed yet, and the restore test failed 2 of 5 runs. The writer now compares the copy with its own record.

## Why one window stays

Compare two histories. In one, every node is killed just before a commit. In the other, the commit is made and served, every node is killed or cannot write to the object store, and
a backup from just before the commit is restored. The metadata is the same, and so are the objects, because a manifest is written before its commit. So only these can close the window:

- **A write to the object store between each commit and its first reader.** Gateways read commits from the metadata store, so each would have to wait for that write, or make it
  after a coordinator's crash. It costs 4 to 7 ms for each version on loopback, and an outage of the object store would fail the queries of every view with an unconfirmed commit.
- **Treating every crash as a restore.** Views would be unqueryable after a crash until their sources answer, against invariant 4.
- **Committing the leftover manifest.** It has no positions, the segments' registration is lost too, and a version that only moves its position has none.

The second and third cannot work. The first is possible, at the cost of queries in an ordinary fault, for a window that needs a backup from the last 0.25 s before all nodes crash.

## Smaller finds

- A recovery silently returned to the backup's definitions. The log says so now, and `crossfeed status` does until the next apply.
- A format 1 backup, restored after the upgrade, stopped every start: its migration read deleted manifests. Outdated builds are now discarded first.
- A user's own file named `NAME.pipeline` was overwritten. The id file now goes to the state directory in that case.

**Tests:** tests/cluster/coordinator/test_history_record.py, tests/cluster/runtime/test_restored_etcd.py, tests/system/pipeline/test_restored_backup.py, tests/stored_formats/test_restored_archive.py, tests/storage/test_marker.py
