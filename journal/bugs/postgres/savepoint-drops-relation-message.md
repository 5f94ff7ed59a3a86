# ROW-4: a rollback to a savepoint drops a Relation message

The independent PostgreSQL tester saw values of neighbouring columns, or SIGSEGV, after a large write was rolled back.

- **Cause.** The replay of a streamed transaction omitted Relation messages of relations with only aborted changes. The
  server counts them as sent at the commit.
- **Fix.** The last such message is replayed, unless one that was received later has been returned. `LogReader` also
  keeps Relation messages that precede the checkpoint. ROW-18 adds the check for a missing layout.
- **Rejected.** Replaying all of them: another transaction can alter and write the table between rollback and commit.
- **Cost.** A message that describes rolled-back DDL on a used column can cause an unnecessary repair.
- **Test.** `test_layout_is_current_after_a_streamed_subtransaction_is_aborted`.
