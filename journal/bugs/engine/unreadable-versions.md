# A published version could not be read

Found by the independent testers of the engine and of PostgreSQL, in three forms.

| Trigger | Cause | Fix |
|---|---|---|
| `DECIMAL(18,2) > DECIMAL(38,28)` with a dimension | The bounds used the type of `coalesce`, which gives up scale. A comparison keeps it | Each number must also fit the type of its comparison with every other |
| An unknown time zone | `TRY` does not catch DuckDB's "not implemented" and syntax errors, which a bad `ESCAPE` and `time_bucket` raise too. The engine relied on it to find the rows, and the bounds took it as safe | The rows are found by bisection. The bounds trust `TRY` only around listed functions |
| `json` with an unpaired surrogate | A copied column was never cast to JSON before a reader did so | Workers cast it, so it is an error cell |

An error column in the PostgreSQL connector was rejected for the last: it changes the mirror, so the upgrade would
read the column again, and the server's checksums would have to repeat DuckDB's rule.

The tests also showed the lead that a dimension's failure was reported under the fact's key. A stage that copies
one table with its key now names that row.

Cost: workers parse each JSON output once. Bisection takes about two queries per failing row, so past 1,000 such rows
in a batch the step fails as before, with the cause but without keys.

Tests: `tests/engine/test_expression_failures.py`.
