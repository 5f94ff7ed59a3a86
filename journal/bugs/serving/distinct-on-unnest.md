# ANS-12: DISTINCT ON dropped the rows of unnest

**Found by:** the independent query tester.

**Symptom:** One element was returned instead of all.

**Cause:** With ORDER BY, PostgreSQL evaluates set-returning calls that are in no key after DISTINCT ON. The emitter
did so before.

**Fix:** That combination fails with 0A000.

**Cost and limits:** Such a query must unnest in an outer query.

**Test:** `test_distinct_on_never_drops_the_rows_of_a_postponed_unnest`
