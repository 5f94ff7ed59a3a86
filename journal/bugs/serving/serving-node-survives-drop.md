# A gateway served a dropped pipeline's rows under the next one's positions

**Found by:** the independent tester of the cluster, who left a gateway paused, or a sharded gateway and its query node running, during `crossfeed drop`.

**Symptom:** After the next start, that gateway showed the old rows with new versions and positions.

**Cause:** A node reads the pipeline's id once. The keys in etcd have no id, and builds and manifests are numbered from 1 again, so the new records seemed to describe the rows that it held.

**Fix:** Whenever the catalog or the directory of query nodes has a new revision, a gateway reads the id again before it adopts anything, and fails its queries
if that differs. Gateways and query nodes exit once another pipeline exists. A refusal in `drop` was rejected: it cannot see a paused or cut-off node.

**Cost and limits:** One read for each such revision, and one every 5 s.

**Test:** tests/serving/test_pipeline_guard.py
