# ROW-40: views were repaired to whichever database a URL led to

The author of the list of promises found it in the manual. Any gap started a repair if the tables existed, even when the
system identifier showed another cluster, as after a wrong DNS change.

Capture now stores the database's identifier with a digest of the URL, and opens no session if the first changes without
the second. Refusing every other database was rejected: the manual promises a repair after a move to a restored dump, and
an edit of the URL is the operator's request for that. The identifier is stored only after a session has opened, so a
wrong URL at the first start after an upgrade does not become the reference.

Through `mongos`, the identifier is the `clusterId` of `config.version`. Reading it is a new privilege, which stays optional so that existing roles work.
The shards' names would change with each added shard, and the UUID of `config.system.sessions` whenever that collection is recreated.
Test: `test_database_id_names_the_cluster`.

The tester of that fix changed to a user without the privilege, and capture refused the same cluster for good, because the empty identifier counted as another.
An unreadable `clusterId` now matches that of any cluster. Test: `test_documented_privileges_suffice`.

No fix is possible for the rest, because the same observation must start a repair:

| Store | Looks like |
|---|---|
| A physical copy | A restored backup: they are the same bytes |
| Another Valkey | A restart from an AOF: the run ID and both replication IDs are new, the address may be too, and capture may not write a marker |
| Another Delta Lake directory | Tables that were deleted and written again at their paths: each has a new table id, and the directory has none |

Refusing another Delta table id would refuse the repair of a recreated table, which the released manual promises. Its `createdTime` does not separate the cases: a staging table
can be newer than the last captured commit, and a replacement that is renamed into place can be older. Nor does the resolved path, since a mount or a bucket's endpoint changes beneath it.

Cost: after `pg_upgrade`, or a restore into a new cluster at the same address, the views wait for an edit of the URL.
Test: `test_other_database_behind_the_same_url_needs_an_edit_of_the_url`.
Expected failure for Valkey and Delta Lake: `test_another_database_has_another_identifier`.
