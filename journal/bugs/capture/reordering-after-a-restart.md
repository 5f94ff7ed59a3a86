# A shard's rows appeared twice after a restart and a swap of URLs

**Found by:** an independent tester of shard changes.

**Symptom:** Two URLs were swapped while one capture was paused and its server had restarted. A `fresh` version had that server's rows twice, and none of the other's.

**Cause:** Two shards are told to be one database by their locations. PostgreSQL's include the server's start time, to tell clones apart, so the paused
capture's stored location matched nothing.

**Fix:** A new log also waits for a shard that still has its log, has an edited URL, and has the same database id, if this database has its slot or this shard
has taken over its URL. Only shards without a log wait, and only for shards with one, so two cannot wait for each other.

**Rejected:** Comparing the database ids or the URLs alone. Clones share the id, and two nodes can each reach their own shard as `localhost`.

**Stores without slots:** A restarted Valkey server whose URL was both edited and moved still had its rows twice, since nothing identifies the server. So the wait no longer
needs a proof that it is the same one. Each record has digests of all URLs of its file. A new log waits for a shard whose URL has changed, and whose record still has
a URL that this shard's file had before the edit. That common URL shows that the nodes share a file, which rules out local URLs.
The digests are stored at a session's first checkpoint, because a session in another MongoDB replica set of the same name can open before it finds its gap.

**Cost:** If several shards move to other servers, or one moves while another is appended, their new logs start once all of their captures have the edited file.
A record grows by 5 bytes for each shard.

**Limits:** Nodes whose files have no URL in common before the edit still have only the locations.

**Tests:** `test_new_log_waits_until_the_previous_reader_has_abandoned_its_own`, `test_new_log_does_not_wait_for_a_node_with_a_local_url`
