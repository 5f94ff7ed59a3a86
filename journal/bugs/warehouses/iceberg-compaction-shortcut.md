# Iceberg: the shortcut for compactions skipped changes

A `replace` snapshot whose parent is the last snapshot read was assumed to keep all rows. Two cases contradict that.

- The table had no snapshot when it was read. Then came an append, a compaction and an expiry. PyIceberg removes the id of an expired parent, so
  `None == None` held, and all rows were missed. The shortcut now needs a parent id.
- A rewritten file with a later sequence number escapes an equality delete that was committed during the rewrite, so the row returns in the table.
  That is a fault of the writer, but a view must equal the table. The files are now compared if an equality delete may apply to one that changed.
  Such a compaction costs a read of both sets of files, as it already did when it did not directly follow. That cost was not measured.

Tried without a find: a promoted key that is also the partition column, equality deletes by NULL, NaN, empty text and by added, dropped and renamed
columns, an upgrade from format 1 with a rollback across it, and publishing a branch that has diverged. An equality delete of `0.0` also removes `-0.0`;
the specification does not allow floats in equality deletes.
