# ANS-21, ANS-22 and STOP-36: `verify` rejected correct views

The independent testers of operations (the first and the last), MongoDB and PostgreSQL found these.

**`SELECT o.*` after `ADD COLUMN`.** The view's SQL ran over the table's current columns, so later columns shifted. A build now stores
the names that each table had when it was planned, and `verify` hides all others, also unsupported ones and those that would make a
name ambiguous. For a build of an earlier release, it hides the columns that a new plan would read and the stored one does not.

**The time 24:00.** Arrow's validation rejects it, and DuckDB and PostgreSQL accept it. `drop_malformed_rows` now leaves that one value
out of the validation. The salvage of a damaged mirror used the same function. It lost nothing, since the repair that follows fetched the row again.

**An expression that fails on an excluded row.** DuckDB may evaluate it before the join. Only casts had a second attempt. A third now
puts each scalar operation in `TRY`. That hides nothing: a view with a blocking error is refused earlier, and a wrong NULL is a difference.

Tests: `tests/verification/test_join_check.py`, `tests/columnar/test_malformed_rows.py`.
