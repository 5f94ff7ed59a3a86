# An exporter without the object store kept its lease

**Found by:** the independent tester of takeovers.

**Symptom:** The active exporter was cut off from the object store, and not from etcd. The export stopped beside a healthy standby.

**Cause:** Its lease did not watch the store, so it was never offered.

**Fix:** The lease watches the pipeline's store. That alone failed the tester's script, since the exporter hung on its table and sent that store no
request. So it also reads the pipeline's marker every 5 s. An exporter that loses only a table on another store still keeps its lease.

**Test:** `test_standby_takes_over_from_an_exporter_without_the_object_store`
