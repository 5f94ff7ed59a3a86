# `verify` did not finish at an unknown time zone that the view does not need

Found by the independent tester of views: `SELECT v FROM (SELECT v, timezone(s, t) AS q ...) ORDER BY v LIMIT 4` was right, but
`verify` ended with "Unknown TimeZone". The same happened for a row that a join excludes.

Cause: the tie breaker hashes `q` in a `TRY`, which does not catch that failure. The fallback of `verify` also relies on `TRY`.

Fix (`cluster/verification/error_suppression.py`): a last fallback makes an unknown zone NULL. It asks DuckDB about each name, so
that it accepts the same spellings as the view.

Open: the other failures that `TRY` lets through, such as a `time_bucket` of width 0, still keep `verify` from finishing.

Test: `test_unneeded_time_zone_may_be_unknown` in `tests/verification/test_join_check.py`. The open case follows it, and is expected to fail.
