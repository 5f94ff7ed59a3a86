# NaN in a struct was sent as invalid JSON

**Found by:** the independent connector tester.

**Symptom:** A struct with an infinite double was sent as `{"maximum":Infinity}`, and its cast to `jsonb` failed.

**Cause:** DuckDB's `to_json` writes these values bare.

**Fix:** `format_json` quotes them outside strings, as PostgreSQL's `to_json` does. RE2 has no conditional replacement,
so the pattern marks its matches with a control character, which JSON text never contains.

**Cost and limits:** One regular expression for each nested value.

**Test:** `test_nested_infinity_is_a_json_string`
