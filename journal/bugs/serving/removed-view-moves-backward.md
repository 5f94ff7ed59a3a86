# A removed view was still served at an earlier version

**Found by:** the independent tester of the cluster, who removed a view and added it again while one of two gateways was paused or cut off from the object store.

**Symptom:** That gateway answered from version 3, as `fresh`, after the other had answered from version 11.

**Cause:** A transaction waits for the committed version of each published record. A removed build has no record, so nothing was waited for.
Its own task withdraws it, but only after a blocked read of an object has ended.

**Fix:** The transaction's snapshot omits each build that is absent from the catalog which its confirmation has read. Waiting for the withdrawal
was rejected, since it would hold up other views. So was the follower's latest catalog: a swap just after the confirmation would fail the query.

**Cost and limits:** One pass over the views for each transaction.

**Test:** `test_removed_build_is_withheld_while_its_update_is_blocked`
