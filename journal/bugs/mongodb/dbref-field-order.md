# A JSON value that looked like a DBRef had its fields reordered

The independent tester of the connectors reported the lead. The driver turns a document with `$ref` and `$id` into an object that puts those first, and drops a
null `$db`. Such values are now decoded as raw documents. The texts of `_id` values stay as they are, since mirrors store them as keys.
Test: `test_json_value_that_looks_like_a_dbref_keeps_its_fields`.
