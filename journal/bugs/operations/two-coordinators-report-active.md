# Two coordinators passed `/health/active`

**Found by:** the independent tester of takeovers.

**Symptom:** The active coordinator and one worker were cut off together. The standby took over, and both coordinators answered 200 until the partition ended.

**Cause:** A coordinator learns of its successor only from the metadata store, and gives up by itself only if no node is connected.

**Fix:** The check fails while the lease is overdue and fewer workers are connected than before. The overdue lease alone would also take the
status page away in an outage of etcd, when only that page names the cause. A successor that has none of the former's workers still goes unnoticed.

**Test:** `test_coordinator_that_may_have_a_successor_is_not_active`
