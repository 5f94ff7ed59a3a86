# STOP-2: a retyped Delta column stopped its source

The independent tester of the stores added a view of a column that an unread overwrite had retyped. Capture decoded the
removed files with the new type, failed, and never moved its cursor. It compared types only for columns in the cursor.

Now every schema from the cursor to the head must agree on each captured column, and otherwise that table is repaired. A file
whose column cannot be cast at all gives error cells.
Tests: `test_newly_captured_column_with_another_type_in_removed_files_is_a_gap_in_its_table`,
`test_file_whose_column_has_another_type_gives_error_cells`.
