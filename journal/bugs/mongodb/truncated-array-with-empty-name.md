# Truncating an array with an empty name set another MongoDB column to NULL

The developer found it with the tester's `fuzz_update_operators.py`, at the seed 9104. A pipeline update shortened the array in the field `""`, and a column that read the
top-level field `"1"` became NULL until that field's next write.

The stream's pipeline took the parent of the path `1` to be the path `""`, and so took the field for an element of that array. A top-level field is now never an element.
The test also tries 209 other updates below empty or dotted names, which were right already.

Test: `test_update_inside_a_field_with_an_empty_or_dotted_name_changes_no_column`.
