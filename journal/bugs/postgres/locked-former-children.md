# Each locked former child held the shard for 5 seconds

The independent tester of the PostgreSQL fixes removed 14 inheritance children and then locked them. A view of another table got no
change for 70 s. This was a regression from [unpublishing former children](former-child-stays-published.md).

Cause: each removal from the publication had its own lock timeout. The two loops at the start of a session had the same mistake.

Fix: the removals of one loop share a 5 s deadline. After it, only unlocked tables are removed, and the next session removes the rest.
Test: `test_locked_former_children_share_one_lock_timeout`.
