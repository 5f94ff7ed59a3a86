# Solving a difference from the clock dropped its failures

## Problem

`current_date - day > 3` becomes `day < current_date - 3`, which an ordered index serves. The two are equal only where the difference exists. A test of 11 conditions
at five extreme times against DuckDB found three kinds of row that the view kept or dropped without an error:

| Condition | Value | DuckDB |
|---|---|---|
| `(current_date - day)::INT > 3`, also reversed or with `date_diff` | `-infinity`, or the earliest date | The cast overflows |
| `date_diff('day', day, now()) > 3` | A date outside the range of timestamps | The implicit cast fails |
| `(CASE ... THEN DATE 'infinity' END) - day >= 3` | `infinity` | False, and the view had true |

## Options

| Option | Result |
|---|---|
| Solve no difference under a cast | Exact, but each day's first tick would visit every row |
| Further threshold tests for the overflow | Each stores the rows twice more |
| Fail for every infinite date | `(current_date - valid_to)::INT` is defined for `infinity`, which is a common value |
| Compute the written difference once for each row, from the year 9999 | Chosen. It keeps every failure of the expression without naming any, and replaces two special cases |

That is valid only if the clock's side stays between 1971 and 9998. The first version proved this from a list of casts, truncations and shifts. PostgreSQL's dialect wraps
those in checks and lambdas, so `current_date - day` lost its index there. Now the planner evaluates that side at one sample time, and leaves a difference as written if it is out of range.
Each tick checks the range again, and fails outside it.

What remains are errors, never rows: that check, and a time within 8,000 years of its type's minimum, which DuckDB can subtract from today.

Test: `test_difference_from_an_extreme_time_has_duckdbs_result_or_failure`, of which 6 cases failed.
