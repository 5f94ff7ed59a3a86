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
