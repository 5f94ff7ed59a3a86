# ANS-24: a computed `now` had the statement's time

**Found by:** the project's journal, and confirmed by the independent failover tester.

**Symptom:** In a transaction, `('no' || 'w')::timestamptz` without a view differed from `now()`.

**Cause:** Each statement has its own transaction on a pooled connection, and PostgreSQL's input functions read that
one's clock. Text that contains the word was refused, but this text does not.

**Fix:** The operand of each such cast passes through a type whose cast replaces the words. Refusing every computed cast
would have failed `(year || '-01-01')::date`. Translating such queries, as with a view, would have refused catalog
tables.

**Regression:** An independent tester found that `SELECT d::date ... GROUP BY d::date` then failed. PostgreSQL merges the two
expressions, so only one was rewritten. Leaving every grouped, sorted or array query as it was brought the wrong time back there.

**Second fix:** The elements of `ARRAY[...]::date[]` are found from the array's location, and a merged copy of a cast by its tokens.
The converted query is analyzed again. It is used only if it has as many casts as before, all of them converted, and otherwise the
query fails with 0A000. Declaring casts from text in `pg_cast` would need no rewrite, but changes how `date(x)` resolves and the tree of
every query of a view, so it was not built.

The independent tester of queries found that this refused a sort key in another spelling, and a group key beside another table's column of
the same name. A sort key that gets a node after the first conversion is now converted too, and copies are first matched with their table.

**Cost and limits:** Without a view, four regular expressions for each value, and one or two more analyses, which are cached. A cast
that is grouped by in another spelling, such as `d::date` and `CAST(d AS date)`, is refused.

**Test:** `test_word_computed_without_a_view_has_the_time_of_the_transaction`,
`test_computed_cast_that_postgres_merges_with_another_spelling_is_refused`

**Escapes:** The independent tester of queries found that `E'n\x6fw'` was not replaced, which was also so with a view. PostgreSQL now decodes
each time literal that has an `E` or `U&` prefix or a continuation, at one round trip each. The refusal for documents also reads those, and
JSON's escapes. Tests: `test_word_written_with_an_escape_has_the_time_of_the_transaction`, `test_word_written_with_an_escape_in_a_document_is_refused`.

**Documents:** `json_to_record` and its relatives call an input function themselves, so a word computed inside a document had the statement's
time, with a view too. Each document now passes through `check_clock_words` at run time, which raises 0A000. For the record functions it reads only
the keys of the time fields, so `now` in a text field passes, as in `pg_proc`. A path can reach any value, so SQL/JSON and `XMLTABLE` have their whole
input checked, and an XPath that may compute a time's text is refused. Rejected: replacing the word in the whole document changes text fields; no
setting changes the backend's transaction start; a backend for each open transaction would exceed the server's 200 connections.

That made the refusal of every literal with a word beside a computed cast unnecessary, which had hit `E'due\ntoday'`. Such casts now have the right answer.

The developer's search for the same mistake found more wrong times. `'now()'::timestamptz` was exempt from replacement, and is replaced now. The text of
a row, `'{n\ow}'::date[]` and `'today10:00'` are refused: whatever may still be a word after the replacement is an error.

Cost: a PL/pgSQL call for each such document or computed cast, not measured. The types `clock_text` and `checked_text` show in `pg_type`.
That is accepted, since they are in `information_schema`, beside PostgreSQL's own helper types. Tests: tests/serving/sql/test_clock_words.py.

**Open:** `'10:00 today'` fails.
