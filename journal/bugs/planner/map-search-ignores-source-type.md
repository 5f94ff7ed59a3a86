# A search of a map compared a `citext` by its bytes

Found by the independent tester of this round's fixes: with the `citext` value `us`, `MAP {'US': 1}[country]` was NULL in a `fresh` view.
`map_contains`, `map_extract`, `map_contains_value` and `struct_contains` had the same fault.

Cause: the rewriter did not know that these operators compare values. A search of DuckDB's functions added `switch`, `element_at`,
`map_contains_entry` and `struct_position`. `char(n)` was affected too.

Fix (`planner/source_types/map_searches.py`): the value is first replaced by the member of the map that equals it in the source type. Refusing
was rejected, since it would stop views that run today. The searches of a struct are refused, because each field may have its own type.

The tester also saw that `struct_concat({'É': a}, {'é': b})` lost the type of `a`. Field names are now folded as DuckDB does, in ASCII only.

Cost: the map is computed up to three times. The last release's plans with a source type and a list were already rebuilt at the upgrade.

Unchanged: `map_concat`, `list_mode` and `list_histogram` have no rule, and tell values apart by their bytes.

Test: `test_map_is_searched_in_the_source_type` in `tests/sources/postgres/values/test_source_type_nesting.py`.
