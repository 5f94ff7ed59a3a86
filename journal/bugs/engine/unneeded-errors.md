# Errors stopped views that did not need them

Found in the project's own journal (`[error-cells.md](../../decisions/engine/error-cells.md)`, `[planner-fallible-expressions.md](../../decisions/planner/planner-fallible-expressions.md)`).

## A branch that is not taken: fixed

An expression was unknown if any argument was. Now, for the rows with such an argument, it is run once more with that
argument replaced by a cast that fails. If it succeeds, DuckDB never evaluated the argument. An expression with `TRY`
is left out, since that would turn the unknown value into NULL. Cost: one query per expression in a batch with errors.

## A correlated group that no outer row has: fixed

An aggregate blocked at any error of its input. That of a correlated subquery now marks the group's columns instead, and
the join decides. A count of errors with the last cause was rejected: the cause would name a row that has been
corrected. So each range sends all its errors in every step. The marked columns are also the state and cannot be NULL,
so a stage copies them before anything else reads them.

Cost: that stage stores the groups a second time, and a step takes time for every error that exists.

## Three more cases with subqueries: fixed

The independent tester of views showed these on a running pipeline.

- A correlated `ORDER BY ... LIMIT 1` blocked at an error in any group. Such a row now ranks first with unknown existence, and the
  aggregate above marks its group. That would be wrong with `OFFSET`, which drops the row, and for `IN`, which groups by its value too.
  Those still block.
- `CASE WHEN e.is_order THEN (SELECT ... WHERE o.id = e.ref::INT) END` cast every row. A key that parses text is now guarded by the
  infallible conditions of its branch.
- `WHERE (SELECT ...) AND e.ref::INT > 0` evaluated the cast first. The subquery's conjunct now has a copy in `TRY`, which drops such rows.
  Restoring the written order was rejected: a later conjunct would no longer protect the subquery, as it does in released views.

The same guard now covers the operand of `IN`, and the later operands of `coalesce`. The developer of the engine had listed both.

## Regression: the guard read an unneeded error cell

The independent tester of recent fixes showed that `coalesce(quantity * 2, amount, (SELECT ... WHERE p.id = o.id + 1))` stopped at a NaN in
`amount`. The key's guard had `amount IS NULL`, but not the fallible test before it. `CASE` had the same mistake.

Fix: the guard has all tests up to the last infallible one, in their written order. Dropping the tests after a fallible one was rejected,
as they may protect a cast of text. Cost: such a fallible test is also evaluated where an enclosing query does not need the column.

Test: `test_key_guard_does_not_read_an_error_cell_in_an_untaken_branch`.

## A fallible test of the key's own column: tried and undone

`CASE WHEN month - 1 < 12 THEN EXISTS (... = make_date(2026, month, 1))` has no guard. Commit e28e0fe guarded the key by the tests of its only
column, inside `TRY`. It left out the other tests, whose error cells would make the key unknown. The independent tester of that change showed that
this evaluates a test in an untaken branch, and that `TRY` does not catch an unknown zone in `strptime`. So a view stopped whose key never failed.

The same gap was in the planner's list of failures that `TRY` does not catch: a subquery's precomputed condition blocked for an outer row without
matches. A probe of DuckDB's scalar functions with invalid arguments added `date_trunc`, `date_part`, `date_diff`, `date_sub` and `array_length`.
The list now has `strptime` with `%Z`, and those date functions with a computed specifier. Cost: they test or store pairs, as `AT TIME ZONE` does.
One pattern could not tell a computed dimension in `array_length` from a comma inside its first argument. So the planner removes strings and brackets
from the inside out, and lists a call whose second argument is not the literal 1. A stored plan is unchanged until its view is rebuilt.

Test: `test_unneeded_failure_that_try_does_not_catch_does_not_block`.

## Deferring the errors of more operators: tried and not kept

- Every `GROUP BY` marked its groups, as that of a correlated subquery does. A group that a later join drops no longer blocked. But a plain
  `SELECT id, count(text) ... GROUP BY id` over 100 rows then stored 400 rows instead of 300, with no error at all.
- The ranking of a correlated `LIMIT` with `OFFSET`, or under `IN`, passed its errors on. Two cases of
  `test_error_in_a_needed_order_blocks_even_if_its_own_row_is_dropped` failed: the view was published although its rows depended on the error.

## A key of `EXISTS` or `IN` that parses text: fixed

In `EXISTS (... WHERE e.order_id = o.id AND e.ref::INT = o.amount)` the cast was one of two group keys, and an error in a key blocks. The key is now
in `TRY`. A second correlated aggregate counts the cast over only the rows where it fails, by the other keys. It is empty without errors, and otherwise
marks its groups, so the result is an error for exactly the outer rows with those keys. `has_match AND count IS NULL` would be wrong, since a
false operand excuses the other, so it is a `CASE`.

Joining to the outer values instead was rejected: their aggregate blocks at any error in `o.amount`, which would stop other views. Keys that fail only by
an overflow are left alone, because the further join would cost every such view a stage. So are keys with `CASE` or `coalesce`, whose untaken
branches would read error cells inside `TRY`.

Test: `test_failed_key_blocks_exactly_while_an_outer_row_has_its_other_key`.

## Open

- `WHERE a.x < b.y AND CAST(a.s AS INTEGER) = b.k`. The failed key has no matches, so only a scan of all of `b`, in all
  partitions and again at each change of `b`, could show that the first condition excludes the row. That is the cross
  join that views refuse. Not attempted beyond this analysis.
- A `GROUP BY` subquery whose group a later join or filter drops. The mechanism above would do, but would store every
  aggregate twice.
- A failed inner key of a scalar subquery, or of one with its own `GROUP BY` or `LIMIT`. Their groups are built before the join that could decide.
- A subquery in a branch that is not taken still computes its key for all rows after a test that can fail, or beside a correlated
  inequality. `test_unmatched_row_errors.py` shows the first.

Tests: the cases of `tests/engine/test_error_cells.py`, and those of `test_expression_failures.py` and `test_subquery_errors.py`,
where each open case is expected to fail.
