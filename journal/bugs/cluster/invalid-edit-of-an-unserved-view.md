# HANG-2: An invalid edit of a view with `served = false` was accepted while its reader was broken

**Found by:** the tester of the catalog's fixes.

**How it showed:** After a migration, `crossfeed apply` exited with 0 for a misspelled column, for a syntax error, and for the removal of the view.

**Cause:** Such a view has no build, so only its readers' plans checked it. Since the [first fix](unplannable-view-stops-the-pipeline.md), a reader that is already broken refuses nothing.

**Fix:** If a reader cannot be planned, each edited input without a build is bound by itself. A change after which the reader's inputs cannot be parsed or found is refused.
A full plan of the input would refuse valid ones, such as a list of `VALUES`.

**Cost:** One binding for each broken reader of the edited view.

**Test:** `test_invalid_edit_of_an_unserved_view_is_refused_although_its_reader_is_broken`.
