# A former primary that is removed from a URL keeps its slot

**Found by:** the independent tester of the PostgreSQL fixes.

**Symptom:** Both hosts of a URL accepted writes, and the former primary was removed from it. The views became exact, and the former primary kept its slot. Capture logged an error about that.

**Cause:** The release connects with the whole previous URL, which is refused as ambiguous.

**Open:** No fix was tried. One must never drop the slot of the host that stays, and an earlier fix of this code [did drop a needed slot](mistyped-url-drops-a-slot.md).

**Test:** `test_previous_url_with_two_writable_hosts_releases_the_slot`, which is expected to fail.
