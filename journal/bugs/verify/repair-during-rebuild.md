# `verify --repair` during a rebuild left the rows wrong

**Found by:** the independent tester of upgrades, repair and the export.

**How it showed:** Right after an upgrade, it printed "Repaired.", and then the same difference. The view was `fresh`.

**Cause:** A damaged build got a successor only if it had none. One that existed had already copied the wrong mirror with its cursors, so nothing compared it.

**Fix:** One write now reports the build, its successors, and the unpublished builds that copy from them. An unpublished one starts again from the frozen
donor, which is compared. One that has been published meanwhile is repaired itself. The view's own successor gives up donors of other views, which may have
the same wrong rows. The coordinator also decides under the catalog's lock now, since it could have restarted a build that was just being published.

Repeating the request from `verify` was rejected: the repair must go on if that command stops.

**Cost:** Those builds lose their progress, and a table whose donor was another view is scanned.

**Test:** `test_builds_that_have_copied_a_damaged_mirror_start_again`
