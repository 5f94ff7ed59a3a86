# Nodes that outlived the loss of etcd broke the next pipeline

**Found by:** the independent tester of the cluster, as a lead about gateways. The cluster's developer emptied etcd under a running cluster.

**Symptom:** The coordinator and the capture took new leases and built the view again, with the old pipeline's id and object names, but without
the pipeline's record. `drop` removed the slot and the objects, and left those records. The next pipeline adopted them, and never started:
"storage.url lacks the objects of pipeline".

**Cause:** Only gateways and query nodes checked the id, and they read it only when the catalog had a new revision. An empty etcd repeats
its revisions: the catalog had revision 8 in both pipelines of one run. So a gateway that had been cut off could confirm the old rows until
its periodic check ended it. A unit test shows that part. A paused gateway exited before it answered.

**Fix:** A coordinator, capture or exporter takes no lease while its pipeline's id is missing. Every role exits once another pipeline exists.
A gateway reads the id for every confirmation. Fencing on the revision of the pipeline's record would not work, since that is 2 in every new etcd.

**Cost:** With several gateways, one more read of etcd for each transaction. Every node reads the id every 5 s.

**Tests:** tests/cluster/runtime/test_lost_metadata.py, and `repeats_revisions` in tests/serving/test_pipeline_guard.py
