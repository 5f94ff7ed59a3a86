# STOP-35: repeated arguments counted against the limit

**Found by:** the independent query tester.

**Symptom:** `initcap` of 500,000 distinct names failed with the limit of 1,000,000.

**Cause:** An argument that had left the result cache counted again.

**Fix:** Each query keeps the sorted hashes of the arguments that it has sent.

**Cost and limits:** Up to 64 MB of hashes in a process.

**Test:** `test_arguments_that_have_left_the_cache_count_once`
