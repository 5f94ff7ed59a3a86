# MySQL: pre-filters in scans and checksums

**Problem.** A view of 2% of a MySQL table read and stored all of it.

The log has complete rows, so a row that begins to pass needs no lookup, and only the scans and the checksums need the condition. Two views of 2% and 1.4% of 200,000 rows were loaded with 0.4 MB.

| Hazard | Choice |
|---|---|
| A collation, padding, or an enum's order | Compare the bytes of the UTF-8 form. The planner extracts no predicate from a comparison in a collation |
| A constant is converted to the column's type, so `year > 50` means 2050 | Compare `column + 0`, or a cast to `datetime(6)`. That gives up secondary indexes, but each chunk is a range of the primary key anyway |
| An error cell must pass, or its view would not stop | Each comparison also accepts a date that is not in its month, and text that changes in a conversion or has the byte `0xED`, which starts a surrogate |
| MySQL has no `TABLESAMPLE` | 50 ranges of an integer key, or else both ends of the index, estimate the selectivity |

**Not built.** Lookups and tables without a key both need a snapshot at a known position, and MySQL tells that only under a global lock. Undoing the log's before-images from a later read would work without one.
