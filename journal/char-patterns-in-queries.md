# Patterns in queries missed the padding of `char(n)`

**Found by:** an independent tester of queries. `code LIKE '%B'` matched `'AB'` in a `char(4)` column.

**Cause:** Views store the value without padding, and only view SQL restored it.

**Fix:** The emitter follows a pattern's subject back to its columns, and pads it to their length. A `CASE` or `coalesce` of several lengths pads each branch. Any other mixture is refused, unless the
pattern is a plain prefix. Padding every read was rejected, since both releases document the output without it.

**Cost:** One `rpad` for each such pattern.

**Test:** tests/serving/dialect/test_char_patterns.py
