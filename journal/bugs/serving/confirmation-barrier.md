# A restarted gateway answered from an earlier version

Found by the independent cluster tester. A gateway restarted while an edit of its view was unpublished, and answered from
version 145 after another had answered from 147.

**Cause.** Before a view is exposed it gets the rank `(0, 0)`, which makes confirmations wait. The unpublished build read
that as the rank of an ended build 0, and removed it. It could also remove a barrier that was set after it had read no rank.

**Fix.** `_declare_pending_view` leaves the barrier alone, and removes only an ended build's rank. Queries now wait for
the exposure, as they do without an edit.

**Test.** `test_unpublished_edit_keeps_confirmations_waiting_for_a_loading_view` in `tests/serving/store/test_follower.py`.
