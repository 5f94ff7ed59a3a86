# Aggregates, subqueries and other operators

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

## A wrong guess

I wrote an accumulator that divided in 80-bit floats, to reproduce DuckDB's `avg` of decimals to the bit. It passed
the engine's tests and failed TPC-H's first query. DuckDB has two results: with its optimizer on, it can compute
`sum::DOUBLE / count` instead, and the two differed in about 5,300 of 20,000 random groups. The accumulator is gone,
and `avg` is always that quotient.

## Planning again

A plan made for empty tables replicates whatever it joins. Changing a plan in place would need a migration for each
pair of plans, so a better plan becomes an ordinary successor, seeded from the mirrors. Sizes are checked at each
doubling, and a rebuild must save a third of the stages' rows. The thresholds are guesses.
