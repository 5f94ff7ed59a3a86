# Open: `crossfeed restore` ends every subscriber's resumption

**Found by:** the independent tester of histories. After the loss of the metadata and a restore of current objects, `SUBSCRIBE ... AFTER` gets 55000 for a version that was sent seconds earlier. No row is wrong.

**Cause.** The `subscriptions/` records, with each sent version's manifest and the users' row filters, have no copy in the objects.

**Why it is open.** No fix was built. A copy would add an object write to every version that a subscriber is sent, by each gateway. It would also have to be restored before the first garbage collection.

**Expected failure:** `test_subscription_resumes_after_the_loss_of_the_metadata`.
