# SEC-4: the publication failed the application's updates

The independent tester of PostgreSQL added a virtual generated column under `REPLICA IDENTITY FULL`. The server then
refuses updates of a published table, and capture stayed `fresh`, because it checked the identity only at its start. After
a dropped key it did stop, but left the table published if that was the shard's only one.

Each catalog comparison now checks that every leaf can be updated while it is published. If not, the session ends, and
the next one first removes the table from a publication that it owns. The views name the cause, and are repaired once the
identity is corrected.

No complete fix exists: the server's `CheckCmdReplicaIdentity` fails the statement for any publication of updates, and
capture cannot act before the DDL commits without an event trigger, which needs a superuser. So updates fail until capture
notices, and for as long as it is stopped or does not own the publication.

A later tester of PostgreSQL found a trigger that removes nothing: a new partition of a table whose only key is
`REPLICA IDENTITY USING INDEX`. It stays open. Refusing that table would stop pipelines that follow the released manual and
set each partition's identity, and publishing partitions one by one would need ownership of each new one.

Cost: one more catalog query per session. Tests: `test_source_writes.py`, whose last two tests are expected to fail.
