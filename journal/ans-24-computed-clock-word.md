# ANS-24: a computed `now` has the statement's time (open)

**Found by:** the project's journal, and confirmed by the independent failover tester.

**Symptom:** In a transaction, `('no' || 'w')::timestamptz` without a view differs from `now()`.

**Cause:** Each statement has its own transaction on a pooled connection, and PostgreSQL's input functions read that
one's clock. Text that contains the word is refused, but this text does not.

**Fix:** None yet. Refusing every computed cast would fail `(year || '-01-01')::date`. Translating such queries, as with
a view, checks each value but refuses catalog tables. Casts with functions in the gateway's PostgreSQL would change
every analyzed tree. Rewriting the cast's text is exact for `::` and `CAST`, but the tree has no location for a cast
inside an array. None of these was built.

**Test:** `test_word_computed_without_a_view_has_the_time_of_the_transaction`, an expected failure.
