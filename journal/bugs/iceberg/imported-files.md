# DATA-15: views kept wrong values of imported Iceberg files

Found by the independent tester of MySQL and Iceberg.

| Trigger and effect | Cause | Fix |
|---|---|---|
| A file is rewritten and added again at its path. The view keeps 10 instead of 20, or is `stale` for good if the row count differs | The removed and the added entry both read the new bytes | A path that returns is a gap, and so is a removed file with another row count |
| The name mapping gains a field. The view keeps NULL | The column's identity assumed the field's own name where the reader assumed none | The cursor has the mapping. A change is a gap if it concerns a captured field, or one that an equality delete compares |
| An identity partition's value is ignored for a name-mapped column, and for a struct's member | The mapping came first, and members never looked at the partition | The specification's order, at every depth |

Two more cases appeared during the fix:

- The removal and the new import can be separate commits, and the removal then deletes the new bytes' keys. Sizes do not show a rewrite of equal length. So a removed file that is newer than its manifest is a gap, in tables
  with a name mapping. That costs one request for each removed file, and a repair if such a table was copied with its data files last.
- The manifest's statistics describe the imported column, so a pushed condition skipped a file whose partition value passes. They are now widened by that value.

A cursor of 0.4.0 causes one full read of a table that has a name mapping, an identity partition of a nested field, or a file without a UUID in its name. Other tables cannot have had these cases from Iceberg's own writers, and continue.

Tests: `tests/sources/iceberg/test_imported_files.py`.
