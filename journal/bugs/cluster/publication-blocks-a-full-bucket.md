# A waiting publication blocked the removal that would free the bucket

**Found by:** `test_view_is_removed_from_a_full_bucket`, on an overloaded machine, where the bucket filled before its second view was published.

**Symptom:** The coordinator accepted no edit of the views until the object store took writes again.

**Cause:** A build commits its first version under the catalog's lock. With two-phase commits, that waits for a history copy in the object store.

**Fix:** That commit makes one attempt at its copy, releases the lock after a failure, and is repeated with the group's next pass. Applying it without
a copy, as an edit of the catalog is, would let a restore take a served version back. If the metadata store has also failed, the attempt's outcome is
unknown, and the commit still waits.

**Test:** `test_view_is_removed_from_a_bucket_that_fills_during_a_publication`

The same mistake was in adding a view: the catalog's owner waited for the new group's first record. The group's own first commit now creates that.
If the view is removed while this commit waits, it can leave a record without rows, which the next change of the catalog deletes.
`test_view_is_removed_from_a_full_bucket_after_another_was_added` covers it.
