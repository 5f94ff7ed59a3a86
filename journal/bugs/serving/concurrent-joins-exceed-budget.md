# Concurrent joins fail with 53200 instead of waiting (open)

**Found by:** the tester of the serving fixes.

**How it showed:** bursts of filtered self-joins of a view of 3M rows, with `threads = 2`. One run each, on a busy machine. Most other queries reached a timeout of 4 to 6 s, which counts as waiting.

| Code | Limit; readers; burst | Failed with 53200 |
|---|---|---|
| Release 0.4.0 | 1,100 MB; 2; 12 | 43 of 96 |
| With the budget | 1,100 MB; 2; 12 | 0 of 96 |
| With the budget | 1,500 MB; 2; 8 to 20 | 3 of 80, and a peak of 1,674 MiB |
| With the budget | 1,300 MB; 4; 24 | 2 of 144 |
| With the attempt below, beside a test run | 1,300 MB; 4; 24 | 4 of 144 |

**Suspected cause:** `_read_keys` in serving/scan/joins.py reads up to 64 MiB of keys, and copies them, before the query reserves any memory. Two of the failures came after 2 s, while other queries held all large slots.

**Failed attempt:** `_read_keys` called `admit_work` with four times the keys' bytes as words. That did not reduce the failures, so it was reverted.
The estimate is too low for text keys, and a query releases its reservation when it enters a later class. Each reader's DuckDB also gets at least 256 MiB. None of those was measured.

**Test:** `test_memory_is_reserved_before_the_keys_are_read` in tests/serving/scan/test_joins.py is an expected failure. It shows the missing reservation, which may not be the whole cause.
