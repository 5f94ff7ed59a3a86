# Scans and lookups read another table that had the name for a moment

The independent tester of the PostgreSQL fixes swapped two tables, schemas or columns during a load, and reverted that before capture
compared the catalog. The view kept the other table's rows permanently. A schema swap between a lookup's two requests gave
a version with rows from after the cutover. Looking for the same mistake, the developer found that a chunk kept the rows of a partition
that joined and left unnoticed.

Cause: queries use names and the present partitions, while the log and the catalog comparison use OIDs.

Fix: chunks, checksums, keyless snapshots, attached partitions and moved rows are all read within `lock_table`. It checks the OID and
column numbers in the description of the statement that takes the lock, and limits the rows to the known relations by `tableoid`.
The lock does not block `ALTER SCHEMA RENAME`, so the request that commits also looks for another table of that name among the
transaction's own locks. A role with column grants cannot use `tableoid`, so there any unknown table fails the scan. A lookup
reads `pg_locks` only if its schema's row was updated after its snapshot.

Rejected: a gap for each changed `xmin` during a load, which a recurring `GRANT` would turn into endless repairs. A `regclass`
literal in the query is resolved after its `FROM` clause, so it would only narrow the window.

The held snapshot of moved rows also lacked the check for a rewrite that keyless snapshots have. That was the lead "lacks a row that
its log has", which started a new log. It now ends only the session.

Cost: one read of `pg_locks` for each chunk, and two more requests for a checksum range without differences.
Tests: `test_table_identity.py`.

The first version listed the OIDs with `IN`, as lookups already did. The independent tester of this fix found that the planner copies that
list for each partition: with 3,650 of them, one backend took 3.2 GB. Scans and lookups now search one multirange from a subquery.
Test: `test_plan_of_a_scan_does_not_repeat_the_oid_list_for_each_partition`.

That tester also suspected what is read before the lock, and the developer reproduced two cases:

| Names are swapped while | Effect | Fix |
|---|---|---|
| A repair reads the catalog | It decoded with the other table's types. Beside `char(20)`, a `text` lost its trailing spaces, and beside `json`, a `jsonb` its first character | The types must equal those of the session's catalog |
| An attached partition's constraint is printed | It named another column, so the partition's rows were lost | It is printed again under the lock, and unused if it differs |

Chunk boundaries are now sampled within `lock_table` too, since another table's need not be in the key's order. That costs two requests for each plan.
