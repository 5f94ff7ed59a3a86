# Open: `crossfeed restore` discards the served build of a view whose edit is unfinished

**Found by:** the tester of the restore fixes. An edit was blocked by a failing cast, and the old build was `fresh`. After the loss of the metadata and a restore of current objects, the view was `backfilling`
and could not be queried, in two of two runs. Without the edit it was served. No row is wrong.

**Cause.** The restore sets every output to `Building`. Reconciliation keeps only a view's last published build and its newest one, so it removes the old build.

**Why it is open.** No fix was built. Keeping the build needs a mark on `Building`. The coordinator would then have two unpublished builds of one view, which could both get the same first version,
and `SwapPlanner` knows only one successor of each view.

**Expected failure:** `test_view_with_a_blocked_edit_is_served_after_a_restore`.
