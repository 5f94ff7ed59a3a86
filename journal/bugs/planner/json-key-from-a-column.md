# A JSON key from a column was refused as a computed constant

> Superseded in part by [A JSON path that DuckDB folds passed the depth guard](../serving/folded-json-path.md).

**Found by:** the independent tester of the serving fixes. A regression of SEC-2's guard.

**Symptom:** In DuckDB's dialect, `doc->>key` failed with 0A000 if any select list of the query had an alias `key` that read no column, as `unnest([...])` does.
`doc.json_contains(...)` failed with 42501.

**Cause:** The guard had one set of aliases for the whole query, took every tree without a column for a constant, and took a method's receiver for a schema.

**Fix:** Aliases have their select's scope. Windows, aggregates, `unnest` and volatile functions are no constants. Only the qualifiers that reach DuckDB's own
functions are denied. The same reading found four constants that passed unchecked: `alias.path`, a field of a struct's alias, a name with two aliases, and an
alias used twice. They are refused now.

**Later:** A column with the name of an alias was still refused. A [guard at run time](../serving/folded-json-path.md) has replaced this analysis for paths.

**Test:** `test_json_key_that_is_no_constant_is_accepted`, and new cases of `test_deep_nesting_is_refused`
