# PostgreSQL 14 sent no changes of a partition that was loaded and then attached

The independent tester of the PostgreSQL fixes ran the random history on 14.20. An attached partition's rows arrived, but its later
changes were lost until capture reconnected, while the view was `fresh`.

Cause: pgoutput caches that a table is not published when it decodes a change to it. On 14, `ATTACH` does not invalidate that entry.

Fix: on 14, once the log has passed an attachment, decoding continues from that LSN in a new server process. Only then is the
partition read, even if it was empty, and only then is a checkpoint given. The same restart precedes the first checkpoint of a
newly captured partitioned table. A later session cannot rebuild the stale entry: 14 sends empty transactions, so the session
starts after the marker that follows the attachment. Those transactions also make the read wait for a writer whose commit is not yet
visible, so on 14 a streamed transaction without changes now has a Begin message too.

Rejected: a change to the publication clears the cache, but needs its ownership. A new session from the last checkpoint decodes
the early write again.

Cost, on 14 only, and [now only as a fallback](postgres-14-attachments-restart-decoding.md): a new replication connection for each attachment. An empty attached partition is read, so it causes a repair
during a backfill or with only column grants.
Test: `test_partition_that_was_written_before_its_attachment_is_captured`, which needs `--server postgres=14.20` to fail without the fix.
