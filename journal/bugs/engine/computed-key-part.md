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

Test: `test_computed_equality_is_part_of_the_key` in `tests/engine/joins/test_join_memory.py`.

## Regression: ordinary failures blocked views

The independent tester of this fix showed that `o.region = b.region AND o.period = make_date(b.year, b.month, 1)` now blocked at a month
of 13 in a row with no match, or one that an earlier join excludes. Text is not the only input that fails on ordinary values.

The test is now a list of what is allowed (`_classify_key` in `planner/join_keys.py`): sums, differences, substrings, parts of dates and
casts to wide types. A float is left out, since the tester then showed that `NaN::BIGINT` blocks.
All else is tested on the matched pairs, as in the last release. Undoing the whole fix was rejected: rates by
currency and day stall on plain data, while what remains takes an overflow or an error cell in the computed key.

Test: `tests/engine/joins/test_unmatched_row_errors.py`.

## Regression: a table was no longer looked up

The same tester showed that `e.order_id = o.number AND e.time::DATE = o.day` now mirrored all events, also after a mere upgrade. A
semijoin now omits the computed columns of a key (`planner/reductions.py`), so it has the rows that it had in the last release.

Test: `test_table_is_looked_up_by_the_plain_part_of_its_key` in `tests/engine/mirrors/test_partial_mirrors.py`.

## Regression: an overflow or an error cell still blocked

With `b.ref = a.ref AND b.n = a.n + 1`, an error in `a.n + 1` or in `b.n` blocked the view although no row matched `ref`. The last release
ran on. The developer of the engine found the error cell's case by running the expected failures against that release.

Fix: such an equality is no key any more. The join is ordered and placed as in the last release, and the equality stays a condition. Its two
sides are also stored as `Join.pruning_columns`, and `engine/join_index.py` proposes only the pairs that have equal values or an error there.
So the index drops only pairs that the condition would reject. As an error now costs no more than time, products, narrowing casts and
`make_date` are indexed too. A cast of text is not: most rows may fail it, and each stored error costs time in every step.

Rejected:

- Computing the key in a wider type. An overflow that a match needs would no longer block, and error cells remain.
- Guarding the key by `EXISTS` on the other keys. The table is then read twice, and cannot be looked up.
- A hash join within each step, with nothing stored. Every step would read all rows of each changed key.

Cost: the rows are partitioned by the other keys alone, and a table whose primary key includes the computed part is no dimension, both as in the
last release. The first error builds a second index. Stored plans are unchanged.

220 random chains with errors were compared with the last release after each of 6 steps. No rows differed. 6 steps no longer blocked, and 6 blocked
anew. Each of those has a left join's condition that an error makes unknown, before an inner join on that side's column. By reasoning, the stage
that stores the pruning column ends between the two, so the inner join has an unknown key, as after any stage.

Test: `tests/engine/joins/test_pruning_keys.py`.

## Regression: many failures in a pruning column were slow

The independent tester of recent fixes joined on `r.day = make_date(o.year, o.month, o.day)` with month 0 in a million unmatched rows.
The workers took 16.7 CPU-seconds instead of 1.2. A profile put three quarters of the time in `TRY`, at about 8 microseconds for each failure.
Each probe also indexed all rows with an error.

Fix: after a failure, repeated arguments are evaluated once. A probe indexes only the errors whose keys have a probed hash.
The million rows now take 2.1 to 2.2 CPU-seconds, against 1.1 with a valid month.
Failures with distinct arguments cost as much as before, and each probe still reads the keys of all errors.

Rejected: no pruning for `make_date`. 100,000 valid orders with 1,000 rates for each carrier then took 6 CPU-seconds instead of 0.14.

Test: `test_repeated_failures_are_evaluated_once_and_indexed_only_if_probed`.

A second profile put most of the remainder in Arrow's `coalesce`, which copied a million causes each time that it merged them with an array of NULLs.
`coalesce_causes` skips such arrays. In one process the step takes 1.7 CPU-seconds instead of 3.0, against 0.9 to 1.0 with a valid month.
The tester's script, which counts user time alone, gives 1.8 to 2.0 against 1.1 to 1.2.
