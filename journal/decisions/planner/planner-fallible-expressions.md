# Planner: expressions that can fail

## Problem

The planner reorders joins, pushes filters into exchanges and computes keys before joins. Each can show
`CAST(s AS INTEGER)` a row that the SQL, read in order, had already removed. In a query that costs one retry.
In a maintained view it stops the view until the SQL changes.

## Options (reasoning; only the last was built)

| Option | Drawback |
|---|---|
| Keep the written order everywhere | The largest table could not drive, and no filter would shrink an exchange |
| Wrap early evaluations in `TRY` | A bad value that nothing removes would drop its row silently, against invariant 7 |
| Filter early but keep rows that fail, then filter again at the end | Evaluates twice, carries the filter's columns through every stage, and does not work for keys |
| Classify expressions, and move only the infallible ones | Needs a list of total operators. What is not on it is evaluated late |

## Decision

An expression is infallible if it consists of boolean operators, a few text functions, `TRY_CAST`, and
comparisons whose implicit casts only widen. Infallible steps run in any order. A fallible step runs when no
infallible one can, in written order. Select lists are inlined, so they run last. Within one stage the order
is enforced with `CASE`, not `AND`.

Inlining has a cost that I did not measure: an exchange carries a subquery's input columns, not its results.

One case is not protected. In `FROM a, b WHERE a.x < b.y AND CAST(a.s AS INTEGER) = b.k` the cast is the only
key, so it runs on all of `a` before the inequality can be evaluated.

## Evidence

The random views contain casts that fail on one value, behind a guard. DuckDB's reference runs the same SQL
with `TRY_CAST`. Treating every expression as infallible fails 3 of the 100 seeds in the test suite.
