# An aggregate of an outer column was computed in the subquery

A lead of the independent engine tester: `count(outer_column)` in a correlated subquery differed from DuckDB.

Cause: in SQL such an aggregate belongs to the enclosing query. With only equalities the reference was refused, but
another condition joins the outer columns into the subquery, which then counted its own rows.

Fix: it is always refused, as the manual allows outer columns only in a subquery's `WHERE`.

Test: the case "an aggregate of only the enclosing query's columns" in `tests/planner/test_refusals.py`.
