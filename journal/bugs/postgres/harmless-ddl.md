# LIMIT-12: harmless PostgreSQL DDL causes a comparison

The manual lists these cases, and `test_rewrite_of_a_partition_for_an_unused_column_needs_no_repair` shows the first. They
stay, because each leaves the same evidence as a change that loses rows:

- A rewrite of a partition, and `SET UNLOGGED; DELETE; SET LOGGED` in one transaction with it, both leave a new file and a
  new TOAST table, and neither sends a row event. The entries of `HARMFUL_CHANGES` that use `UNLOGGED_DELETE` are the
  harmful twins. Skipping the comparison would turn a cost into wrong rows.
- `ALTER COLUMN TYPE ... USING`, and any other change of that column followed by a rewrite, both leave a newer
  `pg_attribute` row and a new file.
- A later tester of PostgreSQL found two more, each now with a test that is expected to fail. `REINDEX CONCURRENTLY` gives a
  key without a constraint a new OID, as dropping and creating it does. Renumbering an enum gives its values a new `xmin`, as
  renaming them and back does.

An event trigger could tell them apart, but needs a superuser and runs in the application's DDL. The comparison reads the
table in the server, and fetches only the rows that differ.

The rebuild when a table gains its first inheritance child follows from the key, which then includes `tableoid`. Avoiding
it means changing the key of stored mirrors in place, which was not attempted.
