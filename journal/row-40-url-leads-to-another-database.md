# ROW-40: views were repaired to whichever database a URL led to

The author of the list of promises found it in the manual. Any gap started a repair if the tables existed, even when the
system identifier showed another cluster, as after a wrong DNS change.

Capture now stores the database's identifier with a digest of the URL, and opens no session if the first changes without
the second. Refusing every other database was rejected: the manual promises a repair after a move to a restored dump, and
an edit of the URL is the operator's request for that. The identifier is stored only after a session has opened, so a
wrong URL at the first start after an upgrade does not become the reference.

No fix is possible for a physical copy, or for Valkey, Delta Lake and `mongos`: a copy and a restored backup are the same
bytes, and the backup must be repaired.

Cost: after `pg_upgrade`, or a restore into a new cluster at the same address, the views wait for an edit of the URL.
Test: `test_other_database_behind_the_same_url_needs_an_edit_of_the_url`.
Expected failure for Valkey and Delta Lake: `test_another_database_has_another_identifier`.
