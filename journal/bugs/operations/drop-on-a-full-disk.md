# `drop` released no slot on a full disk

**Found by:** the independent tester of disks and commands.

**Cause:** Its first step writes the catalog, and its last one deleted the caches.

**Fix:** The drop of a whole pipeline deletes the caches first. If they are empty, it still fails until some space is freed.

**Test:** `test_caches_are_deleted_before_the_first_write_of_metadata`
