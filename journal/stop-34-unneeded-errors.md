# Errors stopped views that did not need them

Found in the project's own journal (`error-cells.md`, `planner-fallible-expressions.md`).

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

## Open

- `WHERE a.x < b.y AND CAST(a.s AS INTEGER) = b.k`. The failed key has no matches, so only a scan of all of `b`, in all
  partitions and again at each change of `b`, could show that the first condition excludes the row. That is the cross
  join that views refuse. Not attempted beyond this analysis.
- A `GROUP BY` subquery whose group a later join or filter drops. The mechanism above would do, but would store every
  aggregate twice. A correlated `ORDER BY ... LIMIT` likewise blocks at an error in any group's sort key.

Tests: the cases of `tests/engine/test_error_cells.py`, and those of `test_expression_failures.py`, where each open
case is expected to fail.
