# A text column beside an integer is rounded

**Found by** the review of the known faults. The tester of the source types' fixes showed it in a row filter.

**How it showed.** `id = quote` matched 4 with `'4.4'`. As a row filter, it admitted that row.

**Cause.** DuckDB casts the text to the integer's type, which rounds. PostgreSQL has no such operator.

**Fix, for row filters.** The text becomes a plain `numeric`, as it does beside a `DECIMAL`.

**Open, for views and queries.** No fix was tried. That cast is the usual join key between stores, and `verify` and the rules for errors in keys recognize it. Another form would rebuild all such views.
A query would have to be bound whenever it compares two columns.

**Test:** `test_query_is_neither_rounded_nor_refused`, with a strict expected failure for a query
