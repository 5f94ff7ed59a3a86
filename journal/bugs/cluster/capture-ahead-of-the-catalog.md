# A frozen build published versions without one table's changes

**Found by:** the independent tester of edits during faults, with a proxy that dropped one reply of etcd.

**Symptom:** After a column was renamed, or a view was edited or removed, the old build published up to six `fresh` versions with half of each transaction.
After the rename it stayed at the last of them.

**Cause:** Capture reads the catalog from the store, and at once omits the tables of frozen and removed builds. The maintainers got it only when the coordinator's
write had returned, here 1.5 s later. Until then they took a segment without the table for one without changes to it.

**Fix:** Each report of a capture has the catalog revision that it follows. The coordinator defers the report until its maintainers have that revision.
If its own record never gets there, another process has written the catalog, and the coordinator starts again from the store.
Stopping builds before each write would have missed that case, and changes that freeze nothing, such as a new enum value.

**Cost:** While such a write is unconfirmed, all views wait.

**Test:** tests/cluster/coordinator/test_catalog_revisions.py
