# Translating PostgreSQL's queries for DuckDB

## The problem

The gateway says that it is PostgreSQL, but gave the client's text to DuckDB. Of 358 analysts' queries, 59 silently
had another answer than on PostgreSQL 18, and 46 failed. `9 / 4` was 2.25, `round(2.01 / 2, 2)` was 1, and
`ORDER BY x DESC` put NULLs last. The causes are in the binder: overloads, the types of literals, common types and
the defaults of clauses.

## Options

Five prototypes were compared before this work, as equal / error / silently different. The second column has the
2,243 table-free queries that PostgreSQL answers in 14 files of its regression tests.

| Design | Analysts' queries | Regression queries | Median ms |
|---|---|---|---|
| The text goes to DuckDB | 253 / 46 / 59 | 733 / 1,354 / 156 | |
| Settings, macros and a list of allowed names | 262 / 53 / 43 | 599 / 1,535 / 109 | 0.65 |
| And DuckDB's tree rewritten by its own types | 262 / 75 / 21 | 584 / 1,555 / 104 | 1.7 |
| sqlglot with type annotation | 272 / 35 / 51 | 805 / 1,281 / 157 | 1.6 |
| Untyped rewrites of libpg_query's tree | 268 / 52 / 38 | 566 / 1,559 / 118 | 0.17 |
| PostgreSQL's analyzed tree and an emitter | 352 / 6 / 0 | 2,121 / 122 / 0 | 0.45 |

In every design but the last, whatever nobody has thought of gets DuckDB's meaning. In the last it gets an error.
That decided it. The price is a second server and a dependency on an internal format, so the major version is pinned.

Of 916 regression queries that PostgreSQL rejects, the old gateway answered 105, the four rewriting designs 71 to 111, and
the emitter 6. The others lost for reasons that more rules would not remove:

- Macros cannot replace `=` or a cast, and an overload of `/` for integers also catches a `sum` of decimals.
- DuckDB types both `sum(int)` and `sum(bigint)` as `HUGEINT`, while PostgreSQL divides them differently.
- libpg_query's tree has no types, so it would need a second implementation of PostgreSQL's binder.
- postgres_fdw in front of the old gateway fetched unaggregated rows for 60 of 143 aggregate queries, and 12 of 126 idioms
  still differed.

The prototype of the emitter took 1.3 ms at p95, and 8.8 ms on TPC-DS. 184 of its 352 queries called back into PostgreSQL, at
about 1 ms a call and 0.8 to 3.3 µs a row, and TPC-H's first query ran 1.65 times slower. That is why there are so many
[templates](function-templates.md). Of its 169, two differed on edge values, and six answered where PostgreSQL fails. Of
random numeric queries, 711 in 2,000 differed on the old gateway, and none in 4,000 on the prototype.

## Decisions within the design

**A tree of our own between the two.** `analysis` knows PostgreSQL's field names and nothing of DuckDB, and `emitter`
the reverse. A new major version touches only the first. The converted tree is cached, so a new set of parameters
costs only the emitter.

**The printed tree lacks what the planner adds.** It has no casts for a set operation's operands, no default
arguments, and named arguments in the written order. The conversion adds those from the catalog. The emitter checks
each node's type, so a further omission would be an error.

**Constants are raw memory.** Fifteen common types are decoded in Python. For the others, such as `jsonb`, ranges
and arrays, I considered sending the bytes back to the type's output function. That needs a superuser's function
that dereferences a client's bytes, so I did not build it. Instead the constant's location finds the literal in the
query's text, and PostgreSQL evaluates that again.

**PostgreSQL folds constants.** `now() - interval '7 days'` and `to_date('...')` then need no template, and reach the
scan as bounds. Immutable results are cached.

**A numeric's display scale is data.** `coalesce(price, 0)` prints `0` in one row and `2.50` in the next, and a cast
to text or a division sees the difference. The prototype refused 10% of random numeric queries for an unknown scale,
and ignored trailing zeros elsewhere. Holding every such value as text is exact, but would take
`sum(CASE WHEN ... THEN amount ELSE 0 END)` away from integer arithmetic. So a value is a `DECIMAL` with a second
expression for its scale, which is evaluated only where something prints it. Text remains for quotients and for
numbers beyond 38 digits.

**Comparisons go through keys.** One pair of functions gives the equality key and the sort key of `citext`,
`character`, enums and textual numerics. `GROUP BY`, `DISTINCT`, set operations, windows, `IN` and the six operators
all use it, so no clause can forget a type. A `DECIMAL` column against a textual number, as in
`amount > (SELECT avg(amount) ...)`, would convert every row to text. The number is converted instead, to one more
digit than the column has, which is nonzero if anything was cut off.

**Every grouped query has two levels.** The inner one outputs only keys and aggregates. DuckDB matches a select list
to `GROUP BY` by comparing expressions, which goes wrong where two keys have the same SQL, or where the key is not the
value. With two levels nothing is matched, a template can repeat an aggregate for free, and the inner level is
exactly what a scan computes.

## What went wrong on the way

| Guess | What the comparison with PostgreSQL showed |
|---|---|
| The shortest digits that read back are PostgreSQL's text of a float | It also rejects digits that lie exactly between two floats: `1.1e10::real` prints as `1.1000001e+10` |
| An operator can be folded by calling its function | The function behind `#>>` is variadic, so the call did not resolve. Operators are folded as operators |
| Windows need no level of their own | DuckDB deems `error()` volatile, and refuses a volatile window key. 12 of 500 random queries failed, among them `ORDER BY extract(year FROM ...)`. Computed keys now come from a subquery |

## Checks

`tests/serving/sql/dialect/test_query_structures.py` compares names, types and text with a real PostgreSQL, on one query
or more for each kind of node, and on random nestings of joins, groups, subqueries and set operations. A run of 700
such nestings had no difference and no refusal.

Of 1,300 queries of PostgreSQL's regression tests that read a table, 1,002 were equal, 236 failed on both sides and 40 were refused.
The tests came from its development branch, and the reference was 18.6. The other 22:

| Count | Cause | How it was confirmed |
|---|---|---|
| 9 | Ties in a window's order | PostgreSQL gave the gateway's answer for another order of the table's rows. One, with two windows, was checked by reading |
| 12 | Faults of 18.6's planner, for which those tests were added | 11 equal the tests' expected output. The corrected PostgreSQL refuses the other, a full join, whose 9 rows were checked by reading |
| 1 | The OID of a view's row type | The rows equal the expected output |

That run also found a fault of ours: the kernel's membership test made `NULL NOT IN (an empty subquery)` unknown instead of true.
