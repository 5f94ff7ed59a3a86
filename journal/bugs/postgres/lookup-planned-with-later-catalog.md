# A lookup was planned with constraints and children that its snapshot lacked

The independent tester of the PostgreSQL fixes ran three ordinary migrations on a table with the `lookup` path. Deleting
duplicates and adding `UNIQUE` lost joined rows permanently. Filling NULLs and `SET NOT NULL` emptied lookups with `IS NULL`.
The rows of a first inheritance child appeared in versions before it joined.

Cause: the server plans with the present catalog, whatever the snapshot. A unique index ends a join at a key's first match,
`NOT NULL` reduces `IS NULL` to false, and inheritance is expanded by the present links.

Fix: an ordinary table is read with `ONLY`. The request that commits a lookup hashes the unique indexes of the snapshot's
relations and the constraints of the used columns, once in the snapshot and once after the commit. Any difference rejects the
snapshot, as a rewrite does. A check before the queries would not suffice: their lock does not block `CREATE UNIQUE INDEX`
or `VALIDATE CONSTRAINT`.

Rejected: `num_nulls` in place of `IS NULL` covers one case, and cannot use a partial index. A check from a second connection,
with the lock still held, costs a request for each lookup. It would only add a constraint that is created after the snapshot and
whose removal runs and commits between two consecutive statements of one request.

That case was closed later without a request. A unique index that the planner locked and the snapshot lacks must still exist after the
commit. A nullable column's row must not have been updated twice. The test injects the pause between the two statements:
`test_constraint_that_is_dropped_as_a_lookup_commits_fails_it`.

Cost: six catalog queries for each lookup, one of them on `pg_locks`, in no additional request. After such DDL, lookups wait for a later snapshot.
Tests: `test_constraint_that_the_snapshot_violates_fails_the_lookup`, `test_unique_index_that_is_created_during_a_lookup_fails_it`,
`test_child_or_unused_column_added_after_the_position_has_no_effect`.
