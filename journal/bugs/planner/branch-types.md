# ROW-2: branches were cast twice

**Found by:** the independent engine and query testers.

**Symptom:** `coalesce(double, real, decimal)` over a dimension served 1234567.875 for 1234567.89, and a filter lost
rows. `BETWEEN` dropped a literal's time of day.

**Cause:** The converter nested branches in pairs and split `BETWEEN` before any type was known, so the inner pair got a
common type of its own. A search for the same mistake found `weight IN ('1.5', 2)`, whose items became a list of
integers.

**Fix:** A value keeps the text of the whole expression. The compiler, which knows the types, nests it with each branch
cast to the result's type (scan/lowering.py). `BETWEEN` is split only if its bounds have one type or all are narrow
exact numbers. A list that mixes string literals with other items is left to DuckDB.

**Cost and limits:** One cached type lookup for each branch. A `BETWEEN` with bounds of different types skips no blocks.
Nothing stored was wrong, since the gateway computes these values.

**Test:** `test_operands_are_cast_once_to_their_common_type`
