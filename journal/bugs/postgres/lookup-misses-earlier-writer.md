# A lookup missed the rows of a writer from before its table was published

The tester of the PostgreSQL fixes suspected it from the code, and a test confirmed it. It came with the fix of LIMIT-11.

Since that fix, the log goes on while such a writer is open, so snapshots for lookups are held from before its commit. Its
rows are in neither those snapshots nor the log. A lookup just after the commit used one of them, and found no row.

The writer's end now counts as an unlogged change, which discards the history, as a gap does. Cost: the shard's lookups wait for
a new snapshot, about a second. Test: `test_lookup_includes_the_rows_of_a_writer_from_before_the_table_was_published`.
