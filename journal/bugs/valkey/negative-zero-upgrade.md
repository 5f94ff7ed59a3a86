# The fix of ROW-29 left a stored key `-0.0` for good

The independent tester of the operator's tools upgraded with such a key, and deleted it. The delete now named an error key, and the mirror had the
float. A stored copy of a table with a float key now counts as redefined unless it says that it follows the new rule, so the table is replaced once.
Cost: one scan of such tables at the upgrade, and the view then waits for such a key to be renamed or deleted, as for any key that does
not convert. The tester's script expects a `fresh` view before the delete, so it stops there. Without that wait it passes. Test: `test_stored_negative_zero_key_of_an_earlier_release_is_deleted`.
