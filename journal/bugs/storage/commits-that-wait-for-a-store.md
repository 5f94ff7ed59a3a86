# A waiting two-phase commit stopped more than the commit

**Found by:** reading [the two-phase commit](backup-of-the-last-commits.md) for callers that assumed a write to the metadata store never waits for the bucket, and for readers that
now write. Each case ran on real nodes with etcd and MinIO, behind a proxy that answers a PUT with 507.

| Trigger | Effect | Cause | State |
|---|---|---|---|
| The bucket fails between a view's commit and its served record, and a gateway is paused for over 10 s | Every query fails until the bucket is back | The loop that renews the query nodes' leases awaited the write. Its last assignment also named only the unwritten version | Fixed: the write is a task, and assignments also name the stored versions |
| The coordinator restarts while the bucket is full, and then a query node is replaced | The same | That loop awaited its takeover of the served record, so the new node got no shard | Fixed likewise |
| A query node starts while the served record waits | Queries fail if it is its shard's only node | It loads the committed version, and gateways ask for the stored one | Passes since `crossfeed restore` changed which commits wait for a copy |
| A gateway starts while the served record waits | It withholds the view | It waits for the version that was committed at its start. This was first mistaken for the expired lease | Passes since `crossfeed restore` changed which commits wait for a copy |
| etcd raises NOSPACE between the copy and the last write, and a gateway misses its reads for 2 s | Every query fails until etcd is freed | The gateway must roll the commit forward, which is a write | Fixed along with `crossfeed restore` |
| A view is removed in order to free a full bucket | It is never removed | The catalog's commit waits for its copy | Fixed likewise |

The tree before that commit passed the second and the last two cases. It has no such wait between the two records.

**Tests:** tests/cluster/coordinator/test_blocked_commits.py. All but the pause and the query node's start were first run with a control that accepted all writes.

## Not found

Reading found no backup that takes a reader back: a commit repeated after a lost reply, a roll-forward that races a takeover, a late copy from a fenced coordinator, and garbage collection after
a discarded commit are all ordered by the record's epoch or revision. These were not run, nor were SQLite on a full disk, an etcd failover or an export.

One suspicion remains. A gateway that cannot list the bucket accepts a lease's renewal instead. A backup from after the last renewal of a surviving capture would pass that test.
