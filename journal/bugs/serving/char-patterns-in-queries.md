# Patterns in queries did not see the padding of `char(n)`

> Superseded in part by [Results and formatting functions lacked the padding of `char(n)`](char-padding-on-read.md).

**Found by:** the independent tester of queries.

**Symptom:** For `AB` in a `char(4)` column, `LIKE '%B'` was true and `LIKE 'A___'` false. `octet_length` had the same fault.

**Cause:** A view stores the value without its padding, and the gateway passed it on as it was.

**Fix:** `emitter/padding.py` traces the argument of each function that reads padding to its columns, through subqueries, groups, aggregates and
arrays, and casts it to their length. The branches of a `CASE` or `coalesce` are padded one by one. Padding every column as it is read would be
simpler, but both releases document output without trailing spaces.

**Cost and limits:** One `rpad` for each row, except for patterns such as `'A%'`, which spaces cannot affect. A column of a view or a subquery that
mixes lengths has lost its padding, so any other pattern on it fails with 0A000.

**Test:** tests/serving/sql/dialect/test_char_patterns.py, `test_patterns_see_the_padding_of_a_char_column`

**Regression,** found by the independent tester of the query fixes: on a column of several lengths, `~ '^x[0-9]'`, `SIMILAR TO '(x|n)%'` and `LIKE ANY` of prefixes got 0A000.
`ignores_padding` knew only words. It now accepts groups, quantifiers and classes that match no space and no end of text, and arrays of such patterns.
Test: `test_prefix_pattern_needs_no_padding`.
