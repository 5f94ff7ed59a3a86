# On PostgreSQL 14, recurring attachments beside a large open transaction held the shard

The independent tester of the PostgreSQL fixes attached a partition every 5 s, while a load of 15 million rows stayed open. The lag
passed 110 s. This was a regression from [the restart of decoding](postgres-14-omits-attached-partition.md).

Cause: each new WAL sender decoded the open transaction again, and the next attachment came before it had finished.

Fix: any change to `pg_publication` invalidates pgoutput's cache, also when it is decoded later. So capture creates and drops an empty
publication in one transaction. If the partition has no open writer after that, every omitted change is visible to its read, and
no restart is needed. Its emptiness is measured after that too.

Rejected: skipping the restart for an empty partition. A `TRUNCATE` in the creating transaction leaves no trace, and makes the stale entry.

Cost: one DDL transaction for each attachment on 14. A role without `CREATE` on the database, or an open writer of the partition, still
causes the restart.
Tests: `test_attachment_keeps_the_decoding_process`, and the two that follow it for those restarts.
Expected failure: `test_attachment_keeps_the_decoding_process_of_a_role_without_create`.
