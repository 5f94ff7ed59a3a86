# ROW-8: one database was listed as several shards

The independent tester of the stores listed each primary of a Valkey cluster as a shard, and got each row three times.
Only the texts of the URLs were compared.

Every connector now has `fetch_identity`, which returns locations. Planning refuses two shards with a common one. An
edit of a URL plans nothing, so each capture also stores its locations and compares them with the other shards'.

The obvious identifiers (system identifier, collection UUID, Delta table id) would refuse shards that were split by
cloning a server. So a location has the server's start time or process id, the replication ID, or the resolved directory.
Through `mongos` only the collection's UUID is available.

Two replicas of one replicated ClickHouse table are recognized by `zookeeper_path`, if it has a UUID and the user may read `system.replicas`.
Independent clusters often use the same other path (`/clickhouse/tables/01/orders`), so such a location also has the value and creation time of the path's
`table_shared_id` in `system.zookeeper`. The test has a view in place of that table. By hand, with ZooKeeper 3.8, two replicas had a common location, a table that was
created again at the path had another, and with ZooKeeper stopped the check took 0.5 s.

Without those grants, replicas passed as shards. The path now also comes from `engine_full` and `getMacro`, for which only recent servers need a grant. Planning refuses two
shards with the same template or path unless both prove a difference, and names the grant. The replicas' names do not help, since independent clusters repeat them too.

Capture does not refuse what is merely unproven: that would stop correct pipelines of the last release, whose manual asks only for `SELECT` on the tables, and any whose Keeper is down.
So an edit of a URL to another shard's replica still passed without the grants. The fix's author reproduced that on a running pipeline: the view was `fresh` with one shard's rows twice.
Capture now repeats planning's proof if an edited URL leads to other locations, before it abandons its log. It queries the other shards, since a stored result would not show a later grant.
Cost: such pipelines need the grant before their next rebuild or such an edit, and that capture must then reach every shard once.
Test: `test_url_edited_to_a_possible_replica_of_another_shard_is_refused`.

The [first start after an upgrade](../warehouses/clickhouse-replicas-at-first-start.md) has the same check.

Equal paths in auxiliary Keepers cannot be told apart, and need separate sources.
Tests: `test_replicas_of_one_table_are_one_shard`, `test_shards_with_one_path_in_an_unreadable_keeper_are_refused`, `test_macros_stand_in_for_an_unreadable_system_replicas`.

The tester of the connector fixes found that ClickHouse servers from one disk image were refused, since `serverUUID()` is stored on the disk. A
location now has the host name and the table's directories too. Test: `test_servers_from_one_disk_image_are_different_shards`.

Cost: one connection per session, and one per table and shard in planning.
Tests: `test_only_different_databases_are_shards`, `test_url_that_is_edited_to_another_shards_database_captures_nothing`.
