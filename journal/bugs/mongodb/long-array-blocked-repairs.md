# HANG-6: one long array made every repair and `verify` fail

**Found by:** the independent tester of limits. With one array of 800,000 integers in a `JSON` column, each comparison ended with the server's error 146, "$map would use too much memory".

**Cause.** The hash expression mapped all elements, and only then tested whether there were at most 1,000.

**Fix.** It maps the first 1,001. The hashes are unchanged, and the document is fetched like any other long array.

**Test:** `test_document_with_a_very_long_array_is_fetched`.
