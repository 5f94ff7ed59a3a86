# The clock as a source, and comparisons with it on the ordered index

## Problem

Three of a new user's 26 views were refused for `now()` or `current_date`: the last 90 days, missed deadlines, and aging buckets. A version must stay
reproducible, so the time has to be a position. A tick comes ten times a second, so it must not visit rows whose result stays the same.

## Design

| Part | Job |
|---|---|
| `sources/clock.py` | An ordinary connector with a table of one row. Capture, commits, groups, `wait_for`, repair and the export needed no change |
| `planner/clock_calls.py` | Every spelling becomes one macro call, which the binder takes for a constant. The macro fails if the planner evaluates it |
| `planner/clock_expressions.py` | After inlining, finds the largest clock-only parts, and solves `c - x > k` for `x` |
| `rules/join_clock.py` | Joins a one-row relation for a value, and adds a `Threshold` for a comparison |
| `Threshold` | An `AsOfMatch` that emits a boolean. Its operator is 15 lines |

Coarseness needs no inference: a clock-only part is a stage of one row that cancels unchanged updates, and a threshold that has not moved has an empty range.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who ticks | A capture process | The coordinator, which would save a process in clusters. It would need a second way to register positions, answer `wait_for` and restore records |
| When the clock is bound | In a tree rule, on inlined expressions | In the binder, like a subquery. `age > INTERVAL 1 DAY` over a lower view's `now() - t AS age` is visible only after inlining, and group keys, aliases and correlation would each need a case |
| The comparison | An ordered index on the row's value | The plain `AsOfMatch`, whose result is the matched time, so every tick changes all past rows. Future retractions, as in Materialize, which need time to be special in the engine and cannot go back after a reset |
| Where the index is | On the one table that has the value | On the joined rows: "the current version of a dimension" would store every pair, and no dimension would stay late-bound |
| A reset | A gap in the log, and the usual repair | A checkpoint with another generation inside one session, which nothing else produces |
| Confirming a jump | Query each source's clock, only after a jump | Commit times in the logs, which an idle source lacks, and which another process reads |

## Wrong guesses

- Each clock value first had a join of its own. A join on a constant key starts a stage, so with `now()` and `current_date` in one select list only the second was
  late-bound, and each tick rewrote all 5,000 rows of the test. The values of one select list now share a relation.

## What is left

Each test stores two copies of its rows, so three buckets of one column store six. One operator with several thresholds would store two.
`now() - t` in a select list rewrote nothing, but the check that it cannot fail visited every row at each tick, so `planner/safety.py` now bounds differences of
times. Other functions of a row and the time, such as `age(now(), t)`, are still checked row by row.
