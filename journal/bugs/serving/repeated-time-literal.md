# After SET TimeZone, a repeated time literal had two values

**Found by:** the independent tester of the query fixes. The fix of ANS-18 was incomplete, and its errors here were new.

**Symptom:** A prepared statement whose `GROUP BY` or `ORDER BY` repeats a select item with a `timestamptz` literal failed with 42803 or 42P10, or sorted by
another value than it showed. A repeated `'now'` failed in the same way.

**Cause:** Literals are rewritten at their locations in the analyzed tree. PostgreSQL merges equal expressions, so the second literal has none.

**Fix:** A string without a node is rewritten like the one with the same text that has a node. If there are several, the surrounding tokens decide.

**Limits:** Two spellings of one value, such as `'11:00'` and `'11:00:00'`, are still not matched. That case of the test is expected to fail.

**Test:** `test_repeated_literal_keeps_its_value_after_set`
