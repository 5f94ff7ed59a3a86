# Planning on the typed tree

## Problem

PostgreSQL gives the gateway a typed tree. The gateway printed it for DuckDB, removed the literals with a regular
expression, had DuckDB parse the text to untyped JSON, planned on that, printed it again, and parsed the rest once more
to learn whether Arrow could finish it. Patterns over the text recognized the emitter's own overflow checks and
calendar functions. A query node did all of that again for each fragment.

That is fragile: a template and its pattern must agree to the character, and the planner must guess what a name means.
It is also most of a short query's cost. This is the CPU time of a gateway and its PostgreSQL in milliseconds, for a
view of 20,000 rows and ten columns. Each figure is the mean of 300 queries, on four cores of a busy machine.

| Stage | `SELECT 1` | Lookup | Tile, new version | Tile, new literal | Tile with HAVING | Dashboard | New shape |
|---|---|---|---|---|---|---|---|
| Session, lexer, transaction | 0.16 | 0.64 | 0.66 | 0.72 | 0.74 | 1.06 | 0.68 |
| Analysis, and PostgreSQL's own time | 0.69 | 0.51 | 0.12 | 0.62 | 0.57 | 1.23 | 0.53 |
| Converting the tree | | 0.56 | | 0.66 | 0.69 | 1.26 | 0.63 |
| Printing it | | 0.16 | | 0.30 | 0.26 | 1.05 | 0.23 |
| Literals and the text planner | | 0.14 | 0.19 | 0.17 | 0.14 | 0.30 | 2.89 |
| Setting up and running the scan | | 0.66 | 1.27 | 1.79 | 0.96 | 1.22 | 0.95 |
| Finishing in Arrow or DuckDB | | 0.56 | 0.18 | 0.18 | 2.72 | 7.03 | 1.12 |
| Encoding | | 0.61 | 0.27 | 0.27 | 0.31 | 0.60 | 0.25 |
| **Total**, with DuckDB's pool | **0.89** | **3.9** | **2.8** | **4.8** | **6.7** | **16.8** | **7.4** |

A lookup with a parameter took 4.2 ms, of which 1.1 went to asking DuckDB for the value of the constant. So no stage
dominates, and a plan cache alone, which [an earlier entry](query-overhead.md) valued at 2 ms, cannot reach the targets:
0.2 ms for `SELECT 1`, 0.5 ms for a lookup and 2 ms for a repeated tile.

## Nodes

There are three levels. Each is data that compares by structure, and none is recovered from text.

| Level | Types | Meaning |
|---|---|---|
| Typed tree | `Select`, `Scalar` and the sources of `sql/analysis/tree.py` | PostgreSQL's. A view's `TableSource` gains the `conditions` that its scan applies |
| Value | `InputColumn`, and `Call(operator, arguments, sql_type, texts, template)` | Physical: `numeric` has become a `DECIMAL` and a display scale, and `avg` a sum and a count |
| Plan | `QueryPlan(steps, sql, finish)`. A step is a `ScanRequest`, an `EvaluationRequest` or a `JoinRequest` | `sql` is what DuckDB must run after the steps. `Finish` is the same as nodes, where Arrow can run it |

A `Call`'s identity is its operator, its arguments and its type. `template` is how DuckDB computes it, and is all that
is known of a call without an operator. A constant carries PostgreSQL's text, so its word needs no query to DuckDB.

The 2,000 lines of templates stay the one definition of each function. They combine their arguments' SQL as text.
During planning that text is a *reference* to the argument's node, so a template's result names its operands without
being parsed. A template states its operator where it has one, and `planning/lowering.py` adds those that follow from a
signature: comparisons, integer arithmetic, and `HOURLY` for calendar functions.

## Rules

The first six map a `Select` to a `Select`, inner ones first. None reads a constant's value, so the result holds for a
whole shape. The others need the physical aggregates and keys, so they run while the tree is emitted.

| | Rule | Condition |
|---|---|---|
| 1 | Inline a CTE | It only filters and projects a view |
| 2 | Merge a subquery | The same. Below an outer join's nullable side, only its plain columns are read |
| 3 | DISTINCT becomes GROUP BY | The keys are functions of one view's row |
| 4 | Copy HAVING on keys to WHERE | As PostgreSQL does |
| 5 | Factor common parts out of OR | They cannot fail |
| 6 | Push conditions, and those that an OR implies | WHERE into a preserved side, ON into a filtered one. Uncorrelated subqueries become earlier steps |
| 7 | Reduce by keys | An equality with a small table, another scan, or an outer query's scan |
| 8 | Push groups | Final, partial or summarized, by the placement and by what else reads the rows |
| 9 | Push the limit | One source and no residual condition |
| 10 | Build `Finish` | One scan, and then only a merge, HAVING, ORDER BY, LIMIT and outputs |

What depends on data is a *decision* that a step can decline, and the query is then planned without it.

## Failures and the order of evaluation

- **The kernel never fails.** It implements an operator only where the operands' bounds exclude an error, and looks a
  function up only if DuckDB has evaluated it on the whole domain. So it may reorder and skip conditions freely.
- **A check that bounds cannot exclude is a node**, `CHECK(value, condition)`: the underflow of a product of doubles, a
  division by zero, a statistic that is not finite. The kernel computes the value and also aggregates the condition,
  under the conditions of the enclosing `IF` branches. If it was ever true, DuckDB runs the template and raises the error.
- **Only DuckDB and PostgreSQL report errors.** The finisher and the cell encoder give up instead.
- **Laziness stays in the templates.** CASE, COALESCE, FILTER, and AND as a value print guards as before.
- **A scan's conditions are lowered as one conjunction**, in their order, so `false AND 1/0 = 1` still folds nothing. A
  conjunct without columns goes both to the scan and to the rest.
- **Rules 5 and 6 copy only expressions that cannot fail** to rows that the original would not have seen.

## The shape cache

A *slot* is a plain literal in a WHERE clause that is inside no other expression than WHERE clauses. PostgreSQL's
analysis of it depends only on its class (`int4`, `int8`, `numeric` or an unknown string), so the tree gets a parameter
in its place. Other literals can be positions or type modifiers, or must equal a group key, so they stay in the key.

| Entry | Key |
|---|---|
| Tree | The declaration of the views' columns, user, TimeZone, DateStyle, `search_path`, parameter types, tokens with a class for each slot |
| Plan | The tree, placement, declined decisions, and the values of the parameters that anything but a scan's condition reads |
| Bound plan | The tree, all values and the placement, unless it reads the clock |

A scan's conditions are lowered when the plan is bound, with the real values and the transaction's time. So the scale
of a numeric, constant folding and `now()` need no special case. Python reads a slot's value only in a spelling whose
meaning is certain, and the first query of a shape checks that reading against PostgreSQL's. Any other spelling, and so
every invalid value, goes to PostgreSQL. No entry has a dictionary code, a bound or anything else of a version.

## On the wire

A fragment is a `QueryPlan`: one scan request and the casts to flat Arrow types, or with one shard the whole plan. It is
a MessagePack list of records, `[class, fields...]`, that refer to earlier ones by index, so shared values are sent
once. The node runs the steps and plans nothing. If it declines a step, it returns the index, and the gateway plans
again. The node still checks the templates' SQL against its allow-lists, once for each shape.

## DuckDB's dialect

PostgreSQL cannot analyze it, and DuckDB exposes only an untyped parse. So it enters one level lower. Its front end
resolves names on the JSON tree, and yields the same values and the same `QueryPlan`. The runner, the split of
aggregates, the wire form, the scans and anything that matches scan requests are then shared. Its values have no
`sql_type`, so DuckDB binds them on demand.

To share rules 1 to 9 too, that front end must build `Select` trees whose unknown scalars are opaque nodes with a
template and a list of the columns that they read. The rules ask only which sources an expression reads, whether it is
volatile and whether it can fail. A SELECT with `COLUMNS`, PIVOT, SAMPLE or a positional reference stays an opaque
block over plain scans.

## What follows

| Work | Where it fits |
|---|---|
| A reader process for each core | Every cache here is private. Only a lookup's program depends on a version, and it ends with that version |
| Rollups, maintained results | They replace `LocalQuery._run_scan` for a `ScanRequest` whose keys and aggregates they contain. Requests have no aliases, so equal scans are equal values. Sums and counts are separate aggregates, which signed deltas can update. A `CHECK` becomes a count of failing rows |
| Calendars, computed keys, doubles, text search | A new `Operator`, stated by its template and implemented in `scan/operators.py` |
| Join filters, posting lists | `JoinRequest`, and the `=` and `IN` nodes whose constants have `texts` |
| Row filters | A rule before all others, also with pushdown off, that sets a view's first `conditions`. The user is already in the key. Residual conditions must then run after it, as the view's own filters do, and an error on a dictionary is never reported |
| Views in PostgreSQL's dialect | `NodeEmitter` lowers a scalar to a template over columns, which is what a worker's `Expression` is |

## Options that lost

| Option | Why |
|---|---|
| Keep the text planner, and put a cache in front | Leaves the patterns, and the 2.9 ms of a new shape. It saves 1.3 of a lookup's 3.9 ms |
| A second table of functions for the kernel | Two definitions of each precision and scale rule |
| Rewrite every template to build nodes | The cleanest result, but 2,000 lines at once. References give the same trees, and a template can be converted when the kernel needs its inside |
| Let PostgreSQL analyze the text with `$n` for each literal | A parameter has other types than a literal, and `GROUP BY 1` or `numeric(9,2)` change their meaning |
| Slots anywhere in the query | `SELECT x + 1 ... GROUP BY x + 1` is valid only while both literals are equal |
| Cache the kernel's program with the plan | It has a version's bounds, dictionaries and addresses. A lookup's program stays with the version instead |
| PostgreSQL's own plan | It has no rows to estimate from, and its join order would bind DuckDB |
| Push down only filters in DuckDB's dialect | Its aggregates would be several times slower, and would gather rows from query nodes |
| Tagged structs on the wire | `InputColumn` is stored in plans without a tag, and a tree repeats shared values |

## Steps

Main works after each.

1. Split `SnapshotReader` into transaction, execution and `wait_for`.
2. Nodes, and the rules for queries of one view. The text planner takes the rest.
3. The shape cache.
4. `Finish` in Arrow.
5. The cell encoder for lookups.
6. The results of constant select lists.
7. Joins, subqueries and query nodes. Delete the literal splitter, the patterns for checks, the parse of guards and
   `projection.py`.
8. Trim the session's and the scan's fixed cost.
9. Keep the program of a lookup by key with its version.
10. Estimate top groups on `Finish`, and delete that parse.
11. Give DuckDB's dialect the rules. Delete `planner.py`, `grouping.py`, `sources.py`, `equalities.py` and `having.py`.

Each shortcut has a switch in `serving/shortcuts.py`. Random queries and repeated shapes are compared with each switch
on and off, and with PostgreSQL.

## State

Steps 1 to 9 are in the tree, and [an independent test](../../bugs/serving/typed-plan-errors.md) has found faults that are fixed. Steps 10 and 11 are not done.
Gateways send plans to query nodes instead of SQL, so both must be upgraded together. No query in PostgreSQL's dialect goes through the text
planner. **All three targets are still missed.** The source grew by 3,100 lines, since step 11 has most of the deletions. Step 10 must follow
step 11, because only the parse gives DuckDB's dialect its top groups. [Maintained results](maintained-results.md) and
[more operators](kernel-gaps.md) have been built on these nodes.

This is the CPU time in milliseconds after each step, for the queries of the first table. Each figure is the median of
three runs of 200 queries. The machine was busier than for that table, and differences below a fifth are noise.

| After step | `SELECT 1` | Lookup | With a parameter | Tile, new version | Tile, new literal | With HAVING | Dashboard | New shape |
|---|---|---|---|---|---|---|---|---|
| None | 0.85 | 5.3 | 5.2 | 3.3 | 5.3 | 9.6 | 22 | 9.5 |
| 1, split | 0.70 | 4.6 | 5.1 | 3.0 | 5.1 | 9.4 | 21 | 10.1 |
| 2, nodes | 0.71 | 6.0 | **3.7** | 2.9 | 6.2 | 10.0 | 22 | 8.2 |
| 3, shapes | 0.82 | **3.4** | 3.7 | 3.0 | **3.4** | **7.0** | **17** | 8.6 |
| 4, `Finish` | 0.78 | 3.4 | 3.6 | 2.6 | 3.7 | **3.2** | 17 | **6.6** |
| 5, cells | 0.90 | **1.7** | **1.8** | 2.9 | 3.7 | 3.1 | 17 | 7.3 |
| 6, constants | **0.29** | 1.7 | 2.0 | 3.0 | 4.0 | 3.0 | 17 | 6.5 |
| 7, joins and query nodes | 0.30 | 1.8 | 2.1 | 2.5 | 3.1 | 3.1 | 17 | 8.0 |
| 8, trimming | 0.21 | 1.6 | 2.0 | 2.8 | 3.6 | 3.0 | 16 | 7.0 |
| 9, key programs | 0.29 | **0.94** | **1.1** | 2.6 | 3.6 | 3.0 | 17 | 6.9 |
| Target | 0.2 | 0.5 | 0.5 | 2 | | | | |

Step 2 makes a new literal slower until step 3, so they belong together. On 300,000 rows, the mean of the benchmark's
query mixes fell from 17-19 to 12-13 ms, and with three shards from 50-71 to 38-47 ms. Because calendar functions are now
nodes, the kernel also groups by them in zones such as `America/Sao_Paulo`: 12 instead of 370 ms for 2 million rows.

On new seeds, 3,000 random queries had no refusal and no other answer than PostgreSQL's. Of 3,600 queries with repeated
shapes, none had other rows, and three missed an error that PostgreSQL raises while it folds constants. The text planner
misses two of them too. **The third is new:** rule 2 joins a subquery's conditions with the outer ones, so after a
constant `false` in the subquery, an outer constant that overflows is not evaluated.
That and four other faults [are fixed](../../bugs/serving/typed-plan-errors.md).

What remains:

- **Step 11.** DuckDB's dialect still has its own rules on the JSON tree, with the pattern for calendar functions. It
  shares the plan's types, the split of aggregates, the runner and the wire form.
- **Step 10.** `top_groups.py` still parses the residual SQL, once for each plan.
- A query node prints the templates of a plan to check them against its allow-lists.
- A repeated tile's time is the setup of its scan, spread over many small calls. A plan cache cannot save it, which I
  had expected. It needs maintained results, or a program that survives a new version.
- A lookup misses steps 5 or 9 with ORDER BY, a text key, UUID or JSON columns, a binary `numeric`, or a `timestamptz`
  as text outside UTC. Through query nodes it still costs 10 to 14 ms.
