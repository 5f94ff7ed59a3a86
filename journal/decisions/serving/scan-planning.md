# Planning a query's scans

## The problem

Two parts needed to find the filters, groups and limits that apply to each view of a query. Query nodes need them as
SQL fragments. The segment store needs them as structures for its kernel, on every query, also without query nodes.
The splitter produced only SQL, and found a valid fragment by binding candidates in DuckDB. That was a large part of
a gateway's 15 to 30 ms a query. Its cache covered one plain SELECT, and a translated aggregate is never that.

## Options

| Option | Why not |
|---|---|
| The emitter builds the requests from PostgreSQL's tree | No parsing, but DuckDB's dialect and the fragments on a node would need a second matcher |
| Keep the splitter, and add a matcher for the kernel | Both would resolve names, aliases and outer joins |
| One planner on DuckDB's syntax tree, which binds nothing | Chosen. 23897d8 is the last commit with the splitter |

A plan is a list of steps and a final query. What depends on types or on data is a decision that a step can decline,
after which the query is planned again without it: a subquery with too many keys, a partial aggregate that the kernel
lacks, an error on a row that a join would remove. Plans are cached by the query's text without its compared literals.
Parsing and formatting a small query cost 0.7 and 0.5 ms in DuckDB, so a repeated shape does neither.

With one shard, as with none, the scan computes final groups, so medians and distinct counts stay on the node.

Two pushdowns were lost, because only the binder can expand them: `COLUMNS(...)` in `WHERE`, and an aggregate over a
subquery with `unnest` in its select list. Both still give the right answer, from rows.

## Changes, one at a time

CPU ms of one thread, in process, on 5M flat rows of a shared machine. Each is the third run of a shape with new
literals, so differences under 1.5 times are noise. "Plain" is DuckDB on its own table, with its own meaning.

| Query | Change | Before | After | Plain |
|---|---|---|---|---|
| `sum(weight * amount)` | The kernel computes the value unchecked, and aggregates the overflow check | 134 | 63 | 40 to 51 |
| `sum(weight * 0.45)` | The same | 107 | 53 | 17 |
| `avg(extract(epoch FROM a - b))` over a year | That, and no interval in between | 221 | 19 to 28 | 355 to 700 |
| A week joined to itself on three keys | No reduction by the other side's keys | 84 | 18 | 10 to 13 |
| One order, with a correlated count | The subquery is reduced by the outer keys | 35 | 23 to 30 | 5 to 9 |

The last gains little until the key's column has an index, which these three runs did not build.

## Wrong guesses

- I expected join keys always to pay. Each set costs a query, and in a self-join of the same rows it excludes nothing.
  Now only the first equality is used, and none if both sides have the same conditions.
- DuckDB factors `(a = b AND x) OR (a = b AND y)` in a pass that is disabled for its faults, so TPC-DS's query 13
  became a cross product. The planner factors such conditions itself.
- Expression templates come from formatting a node with placeholders as operands. DuckDB formats `(x).field` as
  nothing unless the field is a constant, and a lambda's parameters as a `row` call. Both showed only where a fragment
  was parsed again.
- I thought that `SELECT d.weight ... ORDER BY weight` sorts by the output. DuckDB prefers a column of that name.

## What is still slower than plain DuckDB

| Query | Ours | Plain | Cause |
|---|---|---|---|
| The top 100 customers of 30 days by `avg(amount)` | 76 to 126 | 7 to 9 | An exact quotient and its sort key for every group |
| The top 3 rows of each city by `row_number()` | 101 | 10 | The pass for it is disabled, as on 420ae71, and cannot be enabled for one connection |

## Joins of several views

TPC-H at scale 1, with each table as a view, through a gateway with four threads. Each figure sums the best of three
runs of the 22 queries, on a busy machine. The target was 1.2 times the old total.

| Variant | Wall s | CPU s |
|---|---|---|
| 420ae71, on DuckDB tables | 1.4 | 3.3 |
| Segments, with every possible grouping below a join | 7.5 | 11.1 |
| Grouping below a join only if the keys' bounds allow at most a quarter as many groups as rows. Chosen | 4.7 | 9.1 |
| Also telling DuckDB each stream's greatest row count, through its private `Source.rows` | 5.4 | 9.3 |

The row counts cut Q9 from 660 to 290 ms and raised Q5 from 398 to 1,082, so they did not help alone.
A stream gave DuckDB no statistics for the join order, could not take the filters that a hash join derives from its
build side, and was produced by one thread. Q18 spent a second in the kernel on 1.5M hashed groups.

So the scans of one process now reduce each other in the kernel (`scan/joins.py`). Keys passed through SQL cost 5 to 40 ms for each
attempt, and were declined beyond 10,000, which was most of the time. Query nodes still get theirs that way.

CPU ms in process, the best of four runs. The load average was 100 to 400 on 32 cores, and one setting varied by up to 40%.

| Change | All 22 | Q5 | Q9 | Q21 |
|---|---|---|---|---|
| 420ae71 | 2,604 | 96 | 244 | 188 |
| Before | 8,363 | 678 | 2,043 | 1,692 |
| Row counts from 48 sampled blocks, instead of bounds | 4,847 | 297 | 544 | 863 |
| And semijoin reduction, from the smallest table on, also into correlated subqueries | 2,409 | 86 | 235 | 221 |

These could not be separated from the noise in CPU time: reading ahead on idle threads, which is for wall time; bitmaps in place of byte
tables; reusing a table's keys; and undoing DuckDB's guess
that a filter keeps a fifth, with which Q13 hashed 1.5M rows. Assuming that a joined row costs 10 or 5 filtered ones, instead of 20, took 18% longer.
Evaluating uncorrelated subqueries before the reduction cut Q20 from 164 to 65 ms.

Finished Arrow tables were not needed: a stream with a count is planned alike, and its memory is bounded. A join order of our own was not needed either, since
after the reduction no intermediate result of TPC-H is much larger than its inputs.

The target is still missed. In whole pipelines that took turns, a round took 1.4 to 1.85 times as long as on 420ae71, and 1.6 in the median. In the profile,
DuckDB has 40% of the CPU and the kernel 11%, and no function has 5%. Half of the CPU is in the query's own thread, which opens the scans, samples them, registers
each stream (1 ms) and binds twice, so the wall time falls less than the CPU time. `execute` would bind once, but it computes the whole result before the first row.

CPU ms a query on 4M flat rows, in process, for 24 queries of each family. The first pass includes each shape's plan and the process's warm-up.

| Family | 420ae71 | Now, first pass | Now, second pass |
|---|---|---|---|
| Windows | 66 | 91 | 27 |
| CTEs | 77 | 64 | 40 |
| Subqueries | 66 | 77 | 35 |
| Self-joins | 34 | 54 | 27 |
| Analyses | 71 | 52 | 30 |
| One `NOT EXISTS` over all rows, for a week's customers | 109 | 81 | 59 |
| One range self-join of 20,000 rows | 50 | 64 | 43 |
| One query for the top 3 of each city among 1M rows | 459 | 638 | 609 |
