# STOP-14: drivers never prepared an invalidated statement again

**Found by:** the independent client tester.

**Symptom:** After a view gained a column, asyncpg and JDBC failed at every attempt.

**Cause:** They recognize the error by its routine field, which was not sent.

**Fix:** `ResultChangedError` has the routine `RevalidateCachedQuery`.

**Cost and limits:** None. One existing test now expects asyncpg's `InvalidCachedStatementError`, whose text replaces
the server's.

**Test:** `test_cached_statement_is_prepared_again_after_an_edit`
