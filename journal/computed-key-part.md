# A join key with a computed part took quadratic time

Found by the independent tester of views: `r.currency = o.currency AND r.day = o.created_at::DATE` probed by the currency alone,
so 200,000 new orders took over 90 s.

Cause: a fallible equality was a key only if there was no other, so that the other could protect it from bad values.

Fix (`planner/rules/order_joins.py`): while a join is many-to-many, it takes further fallible equalities as keys, guarded by the
earlier conditions on their side. Those that parse text are left out: in `v.attribute = d.attribute AND v.value::INT = d.code`,
the first equality is what makes the cast valid. They remain quadratic, which has an expected-failure test.

Rejected: a `TRY` around the key, which would drop a row silently.

Cost: an overflow or an error cell in such a key blocks the view even if the other keys have no match, as in any join key. A table
whose side is computed is no longer looked up. Stored plans are unchanged.

Test: `test_computed_equality_is_part_of_the_key` in `tests/engine/test_join_memory.py`.
