# ANS-5: wait_for skipped views that were being loaded

**Found by:** the independent client and cluster testers.

**Symptom:** On a restarted gateway, the call returned although a published view lacked the position.

**Cause:** A view that is published but not served, because it is loading or withdrawn, looked like one that is
backfilling.

**Fix:** Its status lists the sources of its published builds, and a call for one of them waits.

**Cost and limits:** Such a call waits for the load.

**Test:** `test_wait_includes_a_published_view_that_is_being_loaded`
