# A stored decimal that did not fit its Delta column became another number

**Found by:** an audit of every use of Arrow's decimal conversions, after [a cast in the finisher wrapped](../serving/typed-plan-errors.md).

Arrow 27 can return a wrong value instead of an error in three conversions. In 20,000 random cases each:

| Conversion | Wrong when |
|---|---|
| A decimal to a larger scale, in 64, 128 or 256 bits | The product overflows the target's width |
| Text to a decimal | The same, or the text has more digits than the width holds |
| A Python `Decimal` to an array | It has more digits than the width holds |

Comparisons, `coalesce`, `if_else` and casts from or to integers were never wrong.

**Fault.** A Delta file whose decimal column has a smaller scale than the table's is rescaled. Type widening never overflows, so this needs a file that breaks its schema. Its value should be an error
cell, but 5155525310426098.055685211 in a `decimal(38,28)` column was read as another number.

**Fix.** `columnar.arrays.widen_decimals` rescales in 256 bits. Delta, the finisher and ClickHouse use it. ClickHouse could meet another scale only if a column is altered during a poll, which was not reproduced.

| Read without a find | Why it is safe |
|---|---|
| Lookup keys | The planner gives both sides one type in DuckDB, unless both are integers |
| Accumulators, scans, fragments and the export | They change the width or the precision, not the scale |
| MongoDB and Valkey | They convert in NumPy, Python or DuckDB, and check the range |
| The finisher's text, also with exponents | 31 expressions on 40 rows of 38 digits equalled PostgreSQL, failed in both, or were refused |

**Test:** `test_value_that_does_not_fit_is_an_error_cell` in tests/sources/delta/test_types.py.
