# `min` and `max` rank distinct values

## Problem

An aggregate with `min` or `max` stored its input, a copy of it by group, and a lineage for that copy. The last two were repeated for each such call.

## Options

| Option | Outcome |
|---|---|
| Keep the first rows of each group, and join the whole input again when they are all deleted | No stored input at all. But a queue, which always loses its minimum, would repeat a pass over all rows. Not built |
| Build the copy by group from the join itself | One copy instead of three, whatever the values, but the joins run twice. Not built |
| Count each group's distinct values in a streamed aggregate, and rank those (chosen) | State follows the distinct values. It reuses the plan of `count(DISTINCT)` |

`benchmarks/groups.py changes VIEW 1000000 40000`, one run each on an overloaded machine:

| View | State, MB | CPU µs for a change |
|---|---|---|
| `latest`: two extremes of a date by currency | 239, then 55, which is the mirror | 2.85, then 1.07 |
| `largest`: an amount by customer, where nearly all values are distinct | 298, then 293 | 6.10, then 6.83 |

There are no column statistics, so the type decides. Timestamps, `BIGINT` and text rarely repeat, and would only pay the 12%. Doubles are left out because a group would keep the sign of a zero that has been deleted.
A correlated subquery keeps the old plan, whose rankings defer errors.
