# ANS-24: a computed `now` had the statement's time

**Found by:** the project's journal, and confirmed by the independent failover tester.

**Symptom:** In a transaction, `('no' || 'w')::timestamptz` without a view differed from `now()`.

**Cause:** Each statement has its own transaction on a pooled connection, and PostgreSQL's input functions read that
one's clock. Text that contains the word was refused, but this text does not.

**Fix:** The operand of each such cast passes through a type whose cast replaces the words. Refusing every computed cast
would have failed `(year || '-01-01')::date`. Translating such queries, as with a view, would have refused catalog
tables.

**Cost and limits:** Four regular expressions for each value, without a view. The tree has no location for the casts
inside `ARRAY[...]::date[]`, so that form is refused for computed text. Functions that call an input function
themselves, such as `json_to_record`, are not covered.

**Test:** `test_word_computed_without_a_view_has_the_time_of_the_transaction`

**Regression:** An independent tester found that `SELECT d::date ... GROUP BY d::date` then failed. PostgreSQL merges the two
expressions, so only one was rewritten. A query that groups, sorts or has a cast inside an array is now left as it is, and no longer
refused. There a computed word still has the statement's time: `test_word_computed_in_a_grouped_query_has_the_time_of_the_transaction`
is an expected failure.
