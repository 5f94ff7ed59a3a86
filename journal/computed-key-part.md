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

## Regression: ordinary failures blocked views

The independent tester of this fix showed that `o.region = b.region AND o.period = make_date(b.year, b.month, 1)` now blocked at a month
of 13 in a row with no match, or one that an earlier join excludes. Text is not the only input that fails on ordinary values.

The test is now a list of what is allowed (`_classify_key` in `planner/join_keys.py`): sums, differences, substrings, parts of dates and
casts to wide types. A float is left out, since the tester then showed that `NaN::BIGINT` blocks.
All else is tested on the matched pairs, as in the last release. Undoing the whole fix was rejected: rates by
currency and day stall on plain data, while what remains takes an overflow or an error cell in the computed key.

Test: `tests/engine/test_unmatched_row_errors.py`, where the overflow is expected to fail. So are narrowing casts in the test above.

## Regression: a table was no longer looked up

The same tester showed that `e.order_id = o.number AND e.time::DATE = o.day` now mirrored all events, also after a mere upgrade. A
semijoin now omits the computed columns of a key (`planner/reductions.py`), so it has the rows that it had in the last release.

Test: `test_table_is_looked_up_by_the_plain_part_of_its_key` in `tests/engine/test_partial_mirrors.py`.
