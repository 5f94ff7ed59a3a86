# A column that only a partition generates was NULL in views

A tester suspected this from the code, and the developer reproduced it on 14.20. Before 16, a table whose column is generated can be
attached to a parent whose column is not. The first changes to it caused repairs, and every later one had NULL in that column.

Cause: these versions log no generated column, and only the root's columns were checked. A Relation message without the column
caused one gap, but not the changes after it.

Fix: the catalog has each relation's generated columns. A used one is refused like a generated column of the root, with the statement
that corrects it. The log has no value for it, so it cannot be captured.

Test: `test_column_that_only_a_partition_generates_is_refused_if_used`, which needs `--server postgres=14.20`.
