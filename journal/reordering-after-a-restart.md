# A shard's rows appeared twice after a restart and a swap of URLs

**Found by:** an independent tester of shard changes.

**Symptom:** Two URLs were swapped while one capture was paused and its server had restarted. A `fresh` version had that server's rows twice, and none of the other's.

**Cause:** Two shards are told to be one database by their locations. PostgreSQL's include the server's start time, to tell clones apart, so the paused
capture's stored location matched nothing.

**Fix:** A new log also waits for a shard that still has its log, has an edited URL, and has the same database id, if this database has its slot or this shard
has taken over its URL. Only shards without a log wait, and only for shards with one, so two cannot wait for each other.

**Rejected:** Comparing the database ids or the URLs alone. Clones share the id, and two nodes can each reach their own shard as `localhost`.

**Limits:** A store without slots has only the URL as evidence. So a restarted Valkey or MongoDB replica set whose URL is both edited and moved, or moved to a new index, is not
recognized while its previous capture is paused. That is an expected failure.

**Test:** `test_new_log_waits_until_the_previous_reader_has_abandoned_its_own`
