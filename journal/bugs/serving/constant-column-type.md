# ANS-17: a constant column became a literal

**Found by:** the independent query tester.

**Symptom:** A sum was 2000 for 42000.

**Cause:** Flattening a subquery inlined the literal, which took the type SMALLINT from the other operand.

**Fix:** It is inlined as `coalesce(literal, NULL)`, which has a fixed type. A subquery with a bare NULL column is not
flattened.

**Cost and limits:** Such a subquery is evaluated by DuckDB.

**Test:** `test_constant_column_keeps_its_type`
