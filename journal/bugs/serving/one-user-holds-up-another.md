# STOP-28: one user held up another

**Found:** By the independent client tester, with long `IN` lists on 100 connections, and with a queued query whose
result two users shared.

**Cause:** Analysis and translation ran before admission, so any number of threads competed for the GIL. A waiter for a
shared result inherited the limits of its owner's user.

**Fix:** Statements of more than 2,000 tokens are analyzed and translated one at a time for each user, and two in all.
After a second, a waiter computes its own result if the owner is another user's session without a slot.

**Cost and limits:** With query nodes, different users' concurrent queries share a result only if it takes under a
second.

**Test:** `test_large_queries_of_one_user_are_translated_one_at_a_time`,
`test_queued_query_of_another_user_is_not_waited_for`
