# Restored metadata took readers back

> Superseded in part by [two-phase commits](backup-of-the-last-commits.md).

> Superseded in part by [the detection during outages and stops](restore-detection-during-outages-and-stops.md).

Replaces [metadata-log-rollback.md](metadata-log-rollback.md)
Supersedes: [restored-etcd-and-copied-pipelines.md](restored-etcd-and-copied-pipelines.md)

**Problem:** After etcd was restored from a backup, restarted gateways served version 11 after 41, in the same generation. Running nodes kept
newer cached records and were fenced in a loop. A damaged or missing `metadata.sqlite3-wal` did the same on one machine. Epochs, writer numbers and
versions repeated, so the restored nodes also overwrote and collected the lost history's objects.

## Detection

| Option | Result |
|---|---|
| The store's revision decreases | Clears the caches, and nothing more. A restarted node has no earlier revision, and other programs' writes or `--bump-revision` hide the decrease |
| etcd's Raft term | Rejected by reasoning: a copied data directory restarts in the same term as the original did |
| A listing finds manifests after the head | Rejected by reasoning: a crash before the commit leaves the same objects, a version that only moves its position has none, and listings need not be consistent |
| A marker written before each commit | The same ambiguity |
| A marker written after each commit, before it is served | Exact, but adds 4 to 7 ms (MinIO on loopback) to each version, and gateways read commits directly from the store |
| **A counter that follows the commits, copied to two alternating objects** | Chosen. Nothing on a version's path, and at most four writes a second to each store. None while no view commits |

Readers take the copy first and the record second, so a concurrent increment cannot cause a false alarm. A gateway reads the record in the request that already
read the pipeline's id: 1.08 to 1.35 ms instead of 0.96 to 1.26 ms (medians of 300, three alternating runs, shared machine). It reads the copy again only
after 2 s without a check. Without that rule, a gateway that was paused since before the backup would see no decrease. Reading the copy at every check
would fail all queries during an outage of the object store.

The metadata file also gets its last revision in a second file, synced after each commit. A commit took 286 to 350 µs with that, 177 to 233 µs without
the sync and 111 to 266 µs without the file. An earlier entry rejected this because a false alarm cost a drop. Now it costs a reload.

## Recovery

Repairing the restored builds was rejected: their manifests may have been collected, and every reader would need a rule to withhold them. Recovery discards
the builds and logs, so readers need no new state. Storing the highest version, generation, epoch and writer in the copy would need a margin for each, since the
copy trails. Instead each *era* has its own range of numbers. That also tells the lost history's objects by their names, and they stay until the views are published again.
With 200,000 rows, the view was fresh 10 s after the nodes started. The cost is one full read of the sources.

**Wrong guess:** that reading a missing copy is cheap. The S3 client repeats a 404 for 0.76 s, so the two copies are read concurrently. Only a first start pays that.

**Remaining windows:** with every node stopped, a backup that lacks only the commits after the last copy (0.25 s, or an outage of the object store), and a restore of
both stores together. The definitions return to the backup's. An export stops until its table is deleted.

**Tests:** tests/cluster/runtime/test_restored_etcd.py, tests/storage/test_restored_metadata.py, tests/cli/test_damaged_metadata_log.py
