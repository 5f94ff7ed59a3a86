# A comparison of plain text beside a nested enum or citext was refused

**Found by:** the independent tester of the fix in [computed-list-loses-source-type.md](computed-list-loses-source-type.md), which caused it.

**Symptom:** `struct_insert({city: city}, email := email).city = 'Oslo'` was refused if `email` was a `citext`, and such a view was stale
after an upgrade. So were `struct_concat`, `contains` of a map, `struct_keys`, `listagg` and `IS DISTINCT FROM NULL`.

**Cause:** A struct of plain fields has no source type, so its field names were not known. The other functions had no rule.

**Fix:** The field names come from the struct's SQL type. `contains` ignores a map's values, and a comparison with `NULL` compares no text.
`struct_keys`, `listagg` and `group_concat` return plain text.

**Cost:** The planner binds each struct argument once more.

**Test:** `test_plain_text_beside_a_nested_source_type_is_compared`, `test_nested_value_keeps_its_source_type`.

**Later:** `map_from_entries` had the same fault, and a search of DuckDB's functions that return nested values added `struct_values`. Both have a
rule now (`test_plain_value_of_a_map_from_entries_is_compared`). After a function with none, such as `list_mode` or `remap_struct`, every member is
unknown, as the manual says.
