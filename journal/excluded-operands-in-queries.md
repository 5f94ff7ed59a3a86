# A query failed in an operand that its guard excluded

**Found by:** an independent tester of queries, with `bool_or(quantity <> 0 AND amount / quantity > 100)` and `CASE WHEN 0 > 0 THEN 100 / 0 END`.

**Cause:** DuckDB skips operands of `AND` only in a filter. The emitter also folded constants in branches that a constant condition removes.

**Fix:** Outside a filter, a connective whose later operands can fail becomes a `CASE`. An argument that a constant excludes is not emitted. A grouped column as a percentile's fraction, which gave 42P01, is refused with 0A000.

**Cost and limits:** The earlier operands are evaluated twice. So a connective with a subquery, an aggregate, a volatile call or over 10 kB of earlier operands is unchanged.

**Test:** `test_operand_that_an_earlier_one_excludes_causes_no_error`
