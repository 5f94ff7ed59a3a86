# Closing the kernel's gaps

> Superseded in part by [What query nodes send](gathering.md).

## Problem

`benchmarks/query_mixes.py` on 20M rows showed which queries left the kernel. A stream costs 70 to 300 ns a row, against 2 to 8.
In the rich mix, averages of a quotient of doubles were most of the sums' 59% of the time, and text searches 10%. In the dashboards mix, keys
from `extract(epoch ...)` were most of the trends' 25%, and `stddev` most of the breakdowns' 24%.

## Changes

| Gap | Now | Its condition, or why it is exact |
|---|---|---|
| Quotient of doubles | An instruction | Bounds on doubles are now intervals, and the divisor's must exclude 0. PostgreSQL's underflow is a guard |
| Integer `/` and `%` | A double's estimate, corrected by one | A positive divisor, and a quotient below 2^50 |
| `floor`, `ceil`, `trunc` and `round` of a `numeric` quotient | The same instruction | PostgreSQL rounds the quotient to 17 digits first. That cannot cross a boundary while the scaled dividend is below 10^16 |
| Sparse keys, such as `day * 86400`, and `floor` of a double | Dictionary codes, tabulated on the outermost parts that have few values | Guards now also leave keys |
| Variance of doubles | Sums of the values and of their squares | DuckDB runs if a group's subtraction cancels over three digits |
| `LIKE` and `ILIKE` with one literal, on text without a dictionary | A search of the stored bytes, as a derived column | Besides ASCII, only U+0130 and the Kelvin sign have a lower case in ASCII |
| First rows by a tabulated value, such as a difference of dates | The codes are decoded, so a threshold applies | |
| A block with few live rows | Its positions come straight from the bitmap | Deltas have mostly such blocks |

I considered Welford's method for variances. It needs a state of its own that no delta can subtract, while two sums are kept like any others.

## After the scan

Half of the rich and dashboards queries ended in DuckDB, for 5 to 30 ms on a few hundred groups.

| Cause | Change | Gain on such a query |
|---|---|---|
| The SQL for a double's text took 5 to 20 ms to bind | Arrow formats doubles, and Python those with exponents | That time |
| `cursor.sql` binds a query, and its reader binds it again | One submission | 1.5 to 3 ms |
| Arrow's finisher lacked arithmetic, CASE, COALESCE and sums of doubles | It has them | 4 to 8 ms |

## What still leaves the kernel

Keys and equalities on text without a dictionary, `LIKE` with several wildcards or in DuckDB's dialect, a quotient of doubles whose divisor's bounds
include 0, and variances in query nodes, which export DuckDB's states.

## Extracts

One kernel now frames a large result's rows, and the tests for rare spellings use no regular expression. On a loaded machine, four columns
went from 1.0 to 1.5-1.8 million rows for each CPU second, and ten columns from 0.4-0.5 to 0.4-0.7, in three runs each. The target of 2 million is missed. The
rows still pass through DuckDB to be formatted.
