# STOP-35: valid queries with constant keys or an alias failed

**Found by:** the independent query tester.

**Symptom:** Grouping by `upper(channel)` of a constant column failed with 42703. With query nodes, a distinct count by
a constant failed with 22000. `carrier.code` of an outer table was read as a field of the inner column `carrier`.

**Cause:** A constant key was not computed by the scan, although it named a column that the scan then omitted. A query
node that grouped only partially returned a count where the gateway expected a summary. A path was resolved without the
outer aliases.

**Fix:** A key that names a column is computed by the scan. A node refuses to summarize unless its kernel computes the
final groups, and the gateway plans again. A path that starts with any table alias of the query is left to DuckDB.

**Cost and limits:** None measured.

**Test:** `test_expression_of_constant_column_is_a_group_key`, `test_distinct_count_by_a_constant`,
`test_outer_alias_may_equal_an_inner_column_name`
