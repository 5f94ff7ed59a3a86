# A deleted directory of the local object store stopped views until a restart

**Found by:** the independent tester of disks and commands, who removed the empty directory of a quiet log, as a cleanup job would.

**Cause:** `LocalObjectStore` remembered each directory that it had created, and never created it again.

**Fix:** It creates a missing directory again if the pipeline's marker exists. An unmounted volume has no marker, so those writes still fail.

**Cost:** One `stat` for each object.

**Test:** `test_deleted_directory_is_created_again_only_beside_the_marker`
