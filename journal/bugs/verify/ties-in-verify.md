# `verify` chose other rows among ties

Found in the project's own manual: with ties in `row_number()`, `DISTINCT ON` or `LIMIT`, `verify` could reject a right view.

Cause: the engine broke ties by row ids, which depend on the order of arrival, and DuckDB by its scan.

Fix: both sort last by a hash of the columns in scope (`planner/clauses/ties.py`). Only columns that the mirrors have
anyway take part, so the view is planned twice. An error in the hash blocks nothing. If the order has the primary keys
of all tables, the plan is as before. Stored plans that rank rows are rebuilt from their mirrors.

Rejected: all selected columns as sort keys, which would mirror columns that a `SELECT *` subquery only passes by, and
block at their errors; and the stage's stored columns, which the SQL cannot name through a subquery.

Cost: one hash of the row's text for each changed row, and `verify` runs the planner's form of such SQL.

## Tied rows with errors

The engine ranks a row with an error cell last, and `verify` read the cell as NULL and hashed it. A failure inside
`coalesce(x::INT, 0)` was NULL in the engine's hash and 0 in that of `verify`. So `verify` exited with 3, also after each
`--repair`. Both were reproduced on a running pipeline.

- After a difference, `verify` compares again, and ranks first the tied rows whose hashes the stored ranking has. Any order of
  ties is valid SQL, so this cannot accept a wrong view.
- Rows with errors were ordered by row id among themselves. They now have the hash with NULL for the error, plus its top bit.
- The fallback of `verify` makes a failing column NULL as a whole.

Rejected: hashing an error as a plain NULL, or only the primary keys, since a row with an error could then win and block the view;
and a hidden hash column through every subquery, union and full join, which is exact but touches most of the binder.

Cost: `verify` also reads the stored rankings, and joins twice if such a view differs.

## Rows that an error makes unidentifiable

Found by the developer of the engine, with random rankings. `verify` still rejected a right view in three cases:

1. A loser with an error equals a winner that has a true NULL there, so DuckDB had two winners.
2. The winner has an error in an unneeded column, and a union or a correlated aggregate has stored NULL where DuckDB computes a value.
3. An outer query's `coalesce` reads the winner's failure.

Fix (`verification/tied_rows.py`): a function counts how often DuckDB computes each stored hash. If each occurs as often as it is stored,
or if no row has an error, a difference is proven. Otherwise a third comparison prefers only as many copies as are stored, which
settles the first case. If rows still differ, `verify` exits with 1 and names the cause. Of 288 random right views with ties, most with
errors, 281 passed, 7 ended so, and none was called wrong.

Rejected: trying the hash with each column as NULL, which covers only one error in a row, and not the third case.

Cost: a wrong view that has both errors and unidentified winners also ends with 1, so it needs `--repair --force`. The stored hashes are
in memory during the second comparison.

Open: in cases 2 and 3 `verify` cannot finish, which has an expected-failure test.

Test: `tests/engine/operators/test_ties.py`.
