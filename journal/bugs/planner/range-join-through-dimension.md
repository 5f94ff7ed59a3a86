# Range joins multiplied if their date came from a dimension

Found by the independent tester of engine queries: 2,000 orders, a calendar and three rate tables took over 3 GiB.

Cause: the calendar was bound late, and with it every conjunct that reads it. The stored rows were then the product of
all periods of each key.

Fix: an input stays among the fact's if a conjunct reads it together with another side of a join with several matches
(`find_range_inputs`). One join from input 0 to its children is exempt, since it cannot give more rows than its tables
have. Stored plans that bind such an input late are rebuilt. Cost: a change to that table rewrites its joined rows.

The join order had the same mistake. A calendar on `o.time::DATE` has a fallible key, so it was joined after the periods,
and the stage before it stored their product. Now a many-to-many join waits while a condition on its rows needs a further
table, and then runs in written order. The first attempt made a fallible equality the key of such a join, which lost the
protection of its infallible key. A calendar with a fallible key that is written after the periods is still joined after
them, since they may exclude the rows on which it fails. That case is open, with a strict xfail in `test_join_memory.py`.

Tests: `test_periods_do_not_multiply_if_a_dimension_has_the_day`,
`test_table_with_a_computed_key_is_joined_before_the_periods_that_need_it`,
`test_infallible_key_protects_a_fallible_equality_of_a_deferred_join`.

## Joining the calendar early on another column: tried and not kept

A calendar that is written last is joined early only on its primary key. The attempt allowed any join whose left key alone is fallible.
These are the rows of the largest stage, for one SQL text, the same estimates and 100 orders:

| Data | Present order | With the attempt |
|---|---|---|
| One calendar row for each order, and 100 periods in each of two tables | 1,000,000 | 100 |
| 100 matches in the last table for each order, and periods for only one order | 100 | 10,000 |

The planner knows of no unique column besides the primary key, so it cannot tell these apart. With the present order, the author of the view
can choose by writing either join first. The attempt would take that choice away.

The expected failure is the case `d.day` of `test_periods_do_not_multiply_if_the_table_with_a_computed_key_is_written_last`.
