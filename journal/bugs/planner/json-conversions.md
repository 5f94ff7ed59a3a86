# Conversions of JSON changed numbers

Found by the independent engine tester: `unnest(items::JSON[])` gave `19.9` for `19.90`, `items::VARCHAR[]` gave
`{"quantity":"2"}`, and `(j->'n')::BIGINT` stopped the view at `2.0`.

Cause: a conversion quoted every number of the document without a marker, so a nested number stayed a string, and
each leaf was converted from a string, whose rules differ (`2.0` is no `BIGINT`, `2` is an `INTERVAL`, which was
also a lead). A result type with `JSON` or `BOOLEAN` in it was not rewritten at all.

Fix: the marked document is converted to the result's shape with text leaves, by the same operator, so the rules
for missing keys and `TRY_CAST` stay DuckDB's. Each leaf is unmarked and converted by itself. The same walk now
marks JSON inside a struct or a list for `to_json` and casts to `JSON`, which rounded too, and a JSON field of an
unnested struct counts as JSON.

Cost: one regular expression per leaf, and conversions to `JSON[]` are no longer native. Not measured.

Test: `tests/engine/test_json_conversions.py`, of which 17 of 21 cases failed.
