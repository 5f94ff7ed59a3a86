# `verify` chose other rows among ties

Found in the project's own manual: with ties in `row_number()`, `DISTINCT ON` or `LIMIT`, `verify` could reject a right view.

Cause: the engine broke ties by row ids, which depend on the order of arrival, and DuckDB by its scan.

Fix: both sort last by a hash of the columns in scope (`planner/clauses/ties.py`). Only columns that the mirrors have
anyway take part, so the view is planned twice. An error in the hash blocks nothing. If the order has the primary keys
of all tables, the plan is as before. Stored plans that rank rows are rebuilt from their mirrors.

Rejected: all selected columns as sort keys, which would mirror columns that a `SELECT *` subquery only passes by, and
block at their errors; and the stage's stored columns, which the SQL cannot name through a subquery.

Cost: one hash of the row's text for each changed row, and `verify` runs the planner's form of such SQL. A tied row
with an error cell that the view does not need can still be ranked differently by `verify`, which reads the cell as
NULL. That has an expected-failure test.

Test: `tests/engine/test_ties.py`.
