# SEC-8: scalar functions had only a deny list

**Found:** By reading the code, after one function had leaked the catalog. `getvariable`, `stats` and `format_type` were
callable, like any function that a later DuckDB adds.

**Cause:** The check named the forbidden functions.

**Fix:** A client's text may call only the functions in `allowed_functions.py`. Fragments, which a gateway writes from
checked text, keep the deny list.

**Cost and limits:** About 50 internal functions are denied, and a DuckDB upgrade needs a look at its new ones.

**Test:** `test_layer_4_only_listed_tables_and_functions_are_readable`

**Regression:** The list lacked `txid_current`, which the previous release answered. It shows only a counter, and is listed now.
Test: `test_txid_current_is_callable_in_duckdbs_dialect`.
