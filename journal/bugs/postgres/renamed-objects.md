# ROW-33: values kept their old text after a rename

The independent tester of failovers renamed a table that a `regclass` value named, and a value of an enum inside a
range. Both change a column's text without a row event, and the catalog comparison covered neither.

A range's user-defined subtype is now a member of its type, like a composite's fields. For the OID alias types, each
comparison also computes a digest of the names of all objects of that kind, up to the highest OID seen before. A change
is a gap in the tables that use the type. Following only the objects that values refer to would take a scan.

Cost, only with such a used column: one more catalog query per batch, and a repair after an unrelated object of that
kind is dropped. A table with a range over a user-defined type is repaired once after the upgrade.
Test: `test_rename_that_changes_the_text_of_values_is_a_gap`.
