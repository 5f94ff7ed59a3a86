# STOP-8 and LIMIT-7: a document that had no snapshot stopped its source

The independent tester of MongoDB updated a nested field in a capped collection, which 7.0 cannot read at a cluster time. The author of the
list of promises found the same wait for a log that is older than the server's history. Capture waited for a snapshot that never came.

It now reads such documents at the present, between two heads, and uses them once the log has shown no event of theirs since the position.
With a prompt log that takes one look ahead. After 5 s the checkpoints go on with an error for that table only. The pending keys are not
stored, so a session that resumes from such a checkpoint reports a gap in the table.

Open: with a late log, the table's own views wait for one length of the delay, and for longer if such updates go on. The value at the position
is then in neither the event nor the server, and capture has no copy of the document. For example, let the events set `meta.b` and then `meta.a`. Every earlier value of
`meta.a` gives the same events and the same present document, but another `meta` between them. So no read can fix this. Only the workers' mirrors have that value. They would have to apply
patches to JSON text, which are not blind writes, as backfills, repairs and lookups require, and an event does not give the fields' order either.

Tests: `test_capped_collection_is_exact_at_every_checkpoint`, `test_unread_document_in_a_late_log_holds_only_its_table`.
Expected failure: `test_unread_document_in_a_late_log_does_not_hold_its_table`.

The tester of the connector fixes found that a busy capped collection never caught up after one `update_many`: one changed document discarded the read of
all 20,000. After a failure the keys are now divided among up to 256 queries, whose results count separately. Using the changed documents' rows
until their next read was rejected, because that could undo a delete. Test: `test_document_that_changes_during_every_read_holds_no_other`.
