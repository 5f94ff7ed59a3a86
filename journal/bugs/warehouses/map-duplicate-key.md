# STOP-2: a map with a repeated key stopped a Delta or ClickHouse source

The independent tester of the stores found it. DuckDB raises `InvalidInputException` for such a map, which
`convert_cells` did not catch. It is now a cell error. Test: `test_map_with_a_duplicate_key_is_an_error_cell`.

The retyped Delta column is open, for lack of time.
