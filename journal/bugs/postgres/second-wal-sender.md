# STOP-25: resumption needed two WAL senders

The independent tester of PostgreSQL left one sender free and crashed the server. Capture never resumed: the check for a
restore opened a second replication connection while the session's own was open.

The check now uses the session's connection, and the session connects again afterwards. The closed sender takes a moment
to exit, so a refusal for `max_wal_senders` is retried like any other connection limit.
Cost: none. Test: `test_unconfirmed_checkpoint_resumes_with_one_wal_sender`.
