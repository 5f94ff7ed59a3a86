# Queries failed in an expression that their guard excludes

**Found by:** the independent tester of queries.

**Symptom:** `quantity <> 0 AND amount / quantity > 100` failed in FILTER and as an output. `CASE WHEN 0 > 0 THEN 100 / 0 END` failed.
A group key as a percentile's fraction gave 42P01.

**Cause:** DuckDB skips operands only in a condition. The emitter folded every constant, also in branches that PostgreSQL's planner removes.
The fallback put a direct argument among the aggregated rows.

**Fix:** `emitter/short_circuits.py` turns AND and OR into a CASE where they are a value and a later operand can fail, and replaces unreachable
arguments by NULL. Tests and logical operations on constants are folded, so that they can be guards. The fraction is read after the grouping.

**Cost and limits:** A guard is evaluated twice, so one with a subquery, a volatile call or over 10 kB of SQL guards nothing. Other direct arguments that are not constant fail with 0A000.

**Test:** `test_operand_that_an_earlier_one_excludes_causes_no_error`, `test_guarded_expression_causes_no_error`, `test_percentile_selects_the_row_that_postgres_does`

**Regression,** found by the independent tester of the query fixes: once `coalesce('abc', s)` was folded, its cast to `date` failed at translation, in a branch that no row took.
PostgreSQL does not fold that stable cast. In a conditional operand, a cast to a time type that fails with a data error is now evaluated per row.
Test: `test_invalid_constant_date_fails_only_in_a_taken_branch`.
