# A local object with a bad sector never counted as lost

**Found by:** the independent tester of disks and commands.

**Symptom:** Reads of one object failed with EIO, and its view stayed unqueryable.

**Cause:** Only a missing file or a wrong checksum started a rebuild.

**Fix:** EIO in a read does too, under the same conditions: for 15 s, and with a readable marker.

**Test:** `test_only_an_io_error_makes_a_local_object_unreadable`
