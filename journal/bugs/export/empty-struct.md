# A struct without fields stopped an export

**Found by:** the developer, from a lead of the testers.

**How it showed:** A view with `struct_pack()` was served, but its export failed with a syntax error.

**Cause:** The type was written as `STRUCT()`, which DuckDB does not parse. Parquet has no group without fields either.

**Fix:** It is exported as the text `{}`, like other types that Delta lacks. No existing table changes, and there is no cost.

**Test:** `test_struct_without_fields_is_exported_as_text`
