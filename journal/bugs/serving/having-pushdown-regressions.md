# A condition of HAVING that query nodes applied split a group, or failed

**Found by:** the independent tester of the latest fixes, in DuckDB's dialect with query nodes. Both are regressions of the [fix of STOP-35](having-on-keys.md).

**Symptom:** `GROUP BY duration HAVING date_part('day', duration) >= 1` counted 50 of a group's 100 rows. `HAVING lower(kind) = 'number' AND code::int > 1`
failed on a row that the first operand excludes.

**Cause:** The scan applied every condition on grouped columns to each row. But `1 day` and `24 hours` are equal without being identical, and a condition
that guards another may stay on the gateway.

**Fix:** The scan applies only comparisons, pattern matches and null tests of one key with literals of its own kind, and Boolean combinations of those.
The key must be text, a signed integer, a Boolean, a date or a UUID. Such a condition has one result for a group and fails on no row. `TRY` was rejected,
since it does not catch every error.

**Cost:** With any other condition, such as `length(code) = 1`, an aggregate can fail in a removed group, as in the last release.

**Test:** tests/serving/sharding/test_having_on_keys.py
