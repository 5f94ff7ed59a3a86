# A table scan still derived bounds from `date_sub`

**Found by:** a developer, from a tester's lead.

**Symptom:** On a DuckDB table of 300,000 rows, a condition with `system.main.date_sub` selected none of the 100,000 that match. With the macro,
the same rows in another order gave an internal error: "output min exceeds output max". Neither was shown through a running gateway.

**Cause:** The qualified name bypasses the macro. The macro's cast hid the call's bounds, but DuckDB still computed and checked them.

**Fix:** The gateway denies the qualified name. The macro makes `part` depend on the row, so no bounds are computed.

**Cost and limits:** Both moments are formatted, and `part` is parsed, for each row.

**Test:** `test_qualified_date_sub_cannot_bypass_its_macro`, `test_table_scan_skips_no_rows_by_the_bounds_of_date_sub`
