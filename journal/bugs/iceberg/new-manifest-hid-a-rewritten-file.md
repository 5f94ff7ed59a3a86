# A new manifest hid the rewrite of an imported file

Found by the tester of the connectors' fixes. A job rewrote two imported files in place, and another commit removed a third file of their manifest. The job then removed the two and imported them again.
The table had the keys 1, 3, 11 and 13, and the `fresh` view also had 2 and 12.

[A removed file that is newer than its manifest is a gap](imported-files.md). But the other commit had moved both entries to a new manifest, which was newer than the rewrite.

| Option | Verdict |
|---|---|
| Compare with the snapshot that added the file | It may have expired, and its time is on the writer's clock |
| Keep each file's first time in the cursor | The cursor would grow with the table |
| **Also compare when an entry moves to another manifest** | Chosen, for files without a UUID in their name |

Cost: in a table with a name mapping, a commit that rewrites a manifest takes one request for each such file in it. That was not measured for a large table.

Test: `test_new_manifest_does_not_hide_a_rewritten_file` in `tests/sources/iceberg/test_imported_files.py`.
