# Results and formatting functions lacked the padding of `char(n)`

Replaces [char-patterns-in-queries.md](char-patterns-in-queries.md)

A view stores a `char(n)` without padding. The gateway traced the argument of each known reader of padding back to its columns, and padded it there.
That list was wrong by default: `concat`, `format`, `to_json`, row values, arrays, `COPY` and a plain `SELECT` all see padding.

Extending the list would have kept the refusal for a `UNION` of several lengths, and the next omission. Now the column is padded where it is read, and
is declared as `character(n)`. The templates were already tested with padded values. The tracer, 154 lines, is deleted.

Milliseconds on 2M rows with two threads, the least and the greatest of three runs on a busy machine. `sku` is a unique `char(10)`, and `code` has 200 values:

| Query | Before | Padded on read | With the stored value as the comparison key |
|---|---|---|---|
| `WHERE sku = ...` | 195-222 | 346-384 | 12-15 |
| `ORDER BY sku LIMIT 5` | 155-202 | 281-389 | 44-49 |
| `count(DISTINCT sku)` | 335-341 | 474-501 | 193-209 |
| `GROUP BY code` | 50-59 | 52-58 | 58-64 |
| `WHERE sku LIKE 'k10%'` | 41-52 | 145-166 | 169-176 |

The key used to be `rtrim(column)`, which no index served. The cost that remains is `rpad` for a prefix pattern on a column without a dictionary.

Views had the same fault in `concat`, `concat_ws`, `format`, `printf`, `array_to_string` and the JSON constructors, which now pad their operands. A view's column without a
single length, such as `coalesce(code, 'x')`, was stripped, which no reader could undo. It is now stored with its padding, so exports show that too.
Planner version 2 rebuilds every view that reads a `char`. Arrays and structs in a view's output are served as `text[]` and `json`, and stay unpadded.

Tests: `tests/serving/sql/dialect/test_char_padding.py`, `test_functions_that_format_any_type_see_the_padding`.
