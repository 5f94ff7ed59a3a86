# A gateway continued its saved rows in the history of a restored backup

**Found by:** the independent tester of upgrades, as a lead. The cluster's developer reproduced it with a view of 20M rows.

**Symptom:** etcd and the bucket were restored from a cold backup, and a gateway kept the rows that it had saved after that backup. It started once the
pipeline had committed two new versions. It answered a sum of 450,450 instead of 900, and said `fresh`. With an empty directory it was right.

**Cause:** A manifest was named by its epoch and attempt, and both repeat after a restore. The saved rows were at `2-1-manifest`, and so was the
new history, with other rows. Workers, query nodes and the exporter identify their rows in the same way.

**Fix:** The name also has a random part, chosen when a coordinator opens the build. A reader then finds that the head does not descend from its manifest,
and loads the view. Names are opaque to readers, so the format is the same. Comparing the layers' checksums would have covered only gateways.

**Cost:** 17 bytes in each reference.

**Test:** `test_history_after_a_restore_does_not_continue_a_lost_version`
