# PostgreSQL 14 omitted a partition's changes after its detachment was rolled back

The independent tester of the PostgreSQL fixes cancelled the split of a default partition on 14.20. Every later change to that
partition was lost, while the view was `fresh`. A rollback to a savepoint had the same effect.

Cause: the server streams a large open transaction, and pgoutput caches that the detached table is not published. On 14 the abort
does not invalidate that entry.

Fix: the attempt leaves its xid in `xmax` of the partition's row in `pg_inherits`. On 14, a catalog reading that finds a new such
xid, or one that has aborted since, ends the session before the batch is returned. An omitted change follows the release of the
lock, hence the abort, so no checkpoint has passed it. The next session's decoder stops at its first catalog access for an aborted
transaction, and so does not rebuild the entry.

Rejected: a restart at each Stream Abort message. A large transaction with many aborted subtransactions would be decoded again for each.

Cost, on 14 only: a reconnection for each such attempt that is rolled back, or is open for over 5 s. It is put off until the
session has received a streamed transaction, which precedes any omitted change.
Test: `test_partition_is_captured_after_its_detachment_was_rolled_back`, which loses the row without the fix under `--server postgres=14.20`.
