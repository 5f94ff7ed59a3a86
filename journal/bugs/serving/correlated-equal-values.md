# ANS-14: a subquery ran once for equal intervals

**Found by:** the independent query tester.

**Symptom:** A row with `30 days` got the due date of a row with `1 month`.

**Cause:** DuckDB decorrelates by evaluating the subquery once for each distinct outer value, and deems these intervals
equal. The same holds for 0.0 and -0.0, and for arrays of either.

**Fix:** The outer source also outputs the value's text, and the subquery reads that and casts it back. A cast inside
the subquery would come after the removal of duplicates. The first attempt failed on the test view's column `t2`, which
exposed a second fault: DuckDB read the generated `t2.id` as a field of an inner JSON column named `t2`. Generated
aliases now start with `crossfeed_`.

**Cost and limits:** Two casts for each outer row, in subqueries that read an outer interval or float.

**Test:** tests/serving/sql/dialect/test_correlation_and_order.py
