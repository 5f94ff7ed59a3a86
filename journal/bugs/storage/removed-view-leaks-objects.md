# A view that was removed during an outage of the object store kept its objects

**Found by:** the independent tester of edits during faults, as a lead.

**Cause:** The coordinator tried the deletion once. After a failure, the objects stayed until the next change of the catalog or the next takeover.

**Fix:** The deletion is repeated, with a delay that doubles up to 10 minutes. A build never returns to the catalog, so a late deletion is as safe as a prompt one.

**Test:** `test_objects_of_a_view_that_was_removed_during_an_outage_are_deleted_after_it`. **Cost:** One listing for each attempt.
