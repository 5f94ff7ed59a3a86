# A join failed if its key called a function of the gateway

**Found by:** the independent tester of the query fixes.

**Symptom:** A join on `initcap(city)`, or on a local date in Europe/Dublin after the fix of ANS-11, failed with 42883.

**Cause:** The reduction of joins asks the scans' own DuckDB instance for the keys' types, and that instance lacks those
functions.

**Fix:** Such a key reduces no scan.

**Cost and limits:** None.

**Test:** `test_join_key_may_call_a_function_of_the_gateway`
