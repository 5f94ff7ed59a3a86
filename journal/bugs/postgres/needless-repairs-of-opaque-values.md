# Empty vectors and temporary functions repaired a table

Both were leads of the tester of the PostgreSQL fixes, and tests confirmed them. Rows stayed right.

The server sends an empty `int2vector` or `oidvector`, but refuses to read it back, as with an empty `tsquery`. All three now have a
constant text. Inside an array or a composite they still repair the table. Test: `test_logged_value_has_the_text_of_a_scan`.

The digest of names for ROW-33 left out temporary tables and types, but not temporary functions, operators, collations or text search
objects. So the end of any session that had one repaired each table with a column of that kind. It now leaves them out, as the manual
says. Cost: a value that names a temporary object keeps that name after the object is dropped.
Test: `test_dropped_temporary_object_is_no_gap`.
