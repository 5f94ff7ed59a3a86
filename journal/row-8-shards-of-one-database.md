# ROW-8: one database was listed as several shards

The independent tester of the stores listed each primary of a Valkey cluster as a shard, and got each row three times.
Only the texts of the URLs were compared.

Every connector now has `fetch_identity`, which returns locations. Planning refuses two shards with a common one. An
edit of a URL plans nothing, so each capture also stores its locations and compares them with the other shards'.

The obvious identifiers (system identifier, collection UUID, Delta table id) would refuse shards that were split by
cloning a server. So a location has the server's start time or process id, the replication ID, or the resolved directory.
Through `mongos` only the collection's UUID is available.

Not detected: two replicas of one replicated ClickHouse table. `system.replicas` needs a grant that users do not have.

Cost: one connection per session, and one per table and shard in planning.
Tests: `test_only_different_databases_are_shards`, `test_url_that_is_edited_to_another_shards_database_captures_nothing`.
