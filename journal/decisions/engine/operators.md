# Aggregates, subqueries and other operators

> Superseded in part by [Aggregates store no input](streamed-aggregates.md).

Four operators were added to the [graph](operator-graph.md): aggregate, top rows, union and unnest. The planner builds
everything else from them and the join.

| SQL | Built from | Rejected alternative |
|---|---|---|
| `EXISTS`, `IN` and their negations | A left join to the subquery, grouped by the join key | Semijoin and antijoin operators. They would repeat the join's code for hot keys, errors and lookups |
| Correlated scalar subquery | A left join to an aggregate | |
| `FULL JOIN` | A left join, united with the unmatched right rows | A delta join that pads both sides. It would store less, but no input would identify every row |
| `DISTINCT`, `count(DISTINCT x)` | An aggregate below the aggregate | A set in each group's row, which would be rewritten whole |
| `min`, `max` | The top row of each of 32 parts of a group, then of those | Reading the group again whenever its extreme is deleted |

The alternatives were rejected on paper.

## Sums of doubles

Subtracting a double does not undo its addition: after `1e300` is inserted and deleted, a running sum has lost all other
rows. So the state is the exact sum as decimal text, with counts of infinities and NaNs, and is rounded once. It is
computed in Python. The result can differ in its last bits from DuckDB's, which depends on the order of the rows.

## Top rows

Relations have hash indexes only. An ordered index would have been a second on-disk structure. Instead, a cache holds
the first `limit + sqrt(n)` rows of each large group, and the group is read again only when deletes have used those up.

That assumed deletes in random order. A queue or a retention period deletes the first rows, and used the cache up at
nearly every step. So a large group that does so is put into sorted runs in memory, at about 8 bytes a row. With 3,000
deletes of the oldest rows and 3,000 inserts a step, in one process, the CPU µs per change were:

| View | Rows | Cache only | With sorted runs |
|---|---|---|---|
| `min(id)` | 300,000 and 3M | 9.5 and 23.8 | 9.6 and 7.0 |
| `ORDER BY id LIMIT 1` | 300,000 and 3M | 9.8 and 65.9 | 4.3 and 4.3 |

A cache sized by the deletes of a step was rejected on paper: its cost would still grow with the root of the rows.

Sorting by a DuckDB query took half of this operator's time, much of it to bind the query. With Arrow's sort and hashed
set operations, a step of 3,000 changes on 1M rows went from 145 to 86 ms for `min-max`, and from 34 to 22 ms for
`first-rows`, on a host whose noise was as large as 30%. For types that are carried as text I first sorted DuckDB's
`create_sort_key`. The random views found that it puts `45 days` before `1 month`, so those types are ranked by a query.
Registering the input as a table, in place of a relation, made a query no cheaper: 2.0 against 1.7 ms.

## A wrong guess

I wrote an accumulator that divided in 80-bit floats, to reproduce DuckDB's `avg` of decimals to the bit. It passed
the engine's tests and failed TPC-H's first query. DuckDB has two results: with its optimizer on, it can compute
`sum::DOUBLE / count` instead, and the two differed in about 5,300 of 20,000 random groups. The accumulator is gone,
and `avg` is always that quotient.

## An independent check

| Method | Views | Faults |
|---|---|---|
| `tests/engine/random_operators.py` against DuckDB with no optimizer. Each view got one of: plain changes; restarts, resizes, rollbacks and `verify`; partial mirrors; error cells; failing casts | 2,400 | A join on a single row's value was refused. The sort key above |
| The same grammar on `citext`, enum, `char(n)` and `numeric` columns, against PostgreSQL | 730 | The same refusal |
| Random views with late-bound dimensions, through `crossfeed run`, against PostgreSQL | 40 | None |
| Views aimed at what reading the code suggested | 260 | All those below |

| Fault | Remedy |
|---|---|
| A group's float key kept the sign of a deleted zero | Count the rows whose key is negative |
| `VARIANT`, `UNION` and `JSON[]` values changed in a stage, although the output refused them | Refuse them in every stage |
| `avg` switched off the check of output types, and a `FULL JOIN` after `USING` then gave another type | Refused |
| Of two equal aliases, the first decided the order | The last |
| `IN` and `BETWEEN` over `citext` and `text` compared all operands as text | A type for each pair |
| A `varchar` from `coalesce` or `UNION` kept its trailing spaces beside a `char(n)`, as did text in a `UNION` with one | It stays a `varchar`; the last is refused |
| `verify` failed on a `USING` column in a subquery, and on a cast that a join protects | Qualify the name; repeat with `TRY_CAST` |
| `verify` could choose another spelling of an equal `INTERVAL`, `citext` or `numeric` | Byte order decides on both sides |

The aimed views found far more than the random ones, because a grammar has only the types and spellings that
its author thought of. Their last 30 still found one fault, so mixtures of PostgreSQL's text types may have more.

Of 60 realistic views, 40 were accepted, and passed `explain`, `verify` and a comparison with their export. The 29 that
read only PostgreSQL also equalled its own results. The data was synthetic.

| Views | Accepted | Refused for |
|---|---|---|
| Pagila's 8, unchanged | 2 | String or array aggregates (3), a final `ORDER BY` (3) |
| jaffle_shop's 12 | 10 | `row_number()` with no limit |
| 40 model-written questions on Pagila and freight | 28 | Other windows (3), other aggregates (4), other forms of `UNNEST` (2), `LATERAL`, `EXCEPT`, `ROLLUP` |

A string aggregate or an unlimited `row_number()` costs a whole group for each change. A final `ORDER BY` could be
ignored, but a query would then silently return another order than the definition says.

## Planning again

A plan made for empty tables replicates whatever it joins. Changing a plan in place would need a migration for each
pair of plans, so a better plan becomes an ordinary successor, seeded from the mirrors. Sizes are checked at each
doubling, and a rebuild must save a third of the stages' rows. The thresholds are guesses.
