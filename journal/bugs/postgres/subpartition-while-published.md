# A subpartition that was loaded while its table was published counted as empty

The independent tester of the PostgreSQL fixes kept such a load open for over 5 s, and dropping the subpartition later left
its rows. The fix of ROW-5 distrusts only the first reading of the catalog, and since the fix of LIMIT-11 that reading can
precede the commit.

A new table's writers now include the transactions that lock its partitioned relations, and no partition counts as empty
until the reading that shows them all ended. Cost: none.
Test: `test_subpartition_that_is_loaded_while_its_table_is_published_is_not_empty`.
