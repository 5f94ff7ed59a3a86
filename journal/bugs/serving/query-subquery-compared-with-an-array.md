# A subquery on the left of ANY or ALL of a computed array failed

**Found by:** the independent tester of queries.

**Symptom:** `(SELECT name FROM customers c WHERE c.id = o.customer_id) = ANY(o.tags)` failed with DuckDB's binder error.

**Cause:** The left operand was written inside the lambda that tests each element, where DuckDB allows no subquery.

**Fix:** In that case both operands are arguments of an enclosing lambda. Binding only the left one would put a subquery of the array into that lambda.

**Test:** `test_subquery_is_compared_with_a_computed_array`
