# The text 'today' became a date

**Found by:** the independent tester of queries.

**Symptom:** With `due <= 'today'` and `label = 'today'` as outputs, `ORDER BY (label) = 'today'` sorted wrongly. `'today' IN (label, due)` lost rows.

**Cause:** The gateway replaces clock words in the query's text. It guessed the type of a literal in a merged sort key from the tokens
around it, and never checked the guess. In `IN`, one literal has two nodes of different types.

**Fix:** The rewritten query is used only if its tree equals the original's, apart from locations and the constants that are read as times.
The first attempt guesses nothing, which is enough for sort keys. The second guesses, for group keys. Otherwise the query fails with 0A000.

**Cost:** A query with a clock word parses its tree twice more. One literal that is both text and a date is refused.

**Test:** `test_clock_word_that_is_also_used_as_text_stays_text`
