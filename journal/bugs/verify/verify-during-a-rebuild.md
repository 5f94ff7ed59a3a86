# A second `verify` during a repair said that the view had no published version

**Found by:** an independent tester, as a lead.

**Cause:** A repair freezes the served build, which then cannot be compared. That case had the message of a view that has never been published,
whose hint was to wait for a version that `crossfeed status` already showed.

**Fix:** The message says that the view must be rebuilt first, and why. The exit code is still 1.

**Test:** The `started` case of `test_edited_view_does_not_copy_the_wrong_mirror_of_another`.
