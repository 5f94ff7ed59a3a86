# `init` wrote an invalid view, and left an incomplete file

**Found by:** the independent tester of disks, who saw each once.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The written view selected both `a` and `"A"` | View SQL cannot refer to columns whose names differ only in case | The view omits them, and a comment says why. A table with no other column gets a warning | `test_written_view_omits_columns_that_differ_only_in_case` |
| On a full disk, the file stayed, and the next `init` refused to overwrite it | Nothing removed it after a failed write | A file that `init` has created is removed unless it was written and closed | `test_file_is_removed_if_the_disk_is_full` |
