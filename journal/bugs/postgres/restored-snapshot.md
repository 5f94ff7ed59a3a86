# ROW-17: a restored snapshot went unnoticed

The independent tester of PostgreSQL restored a file system snapshot after a dropped partition, and after a repair. The
view kept the rows from before the restore. The only evidence that the check used was the last captured Begin message,
and stored rows also depend on DDL and on what a table held before its capture began.

Each such dependence already set a lower bound for the next checkpoint. Now each new bound emits a logical message with
random content, which becomes the bound and is stored in the resume token. If the slot has not confirmed it, a new
session looks for it in a stream with `messages`. A log that has the marker has everything before it.

Rejected by reasoning: a stored xid, since a restored server reuses xids; and `messages` on the main stream, which would
send all of the application's logical messages. A token of an earlier release has no marker until its next such event.

Cost: one small commit per event. Test: `test_restore_that_loses_no_captured_commit_is_a_gap`.
