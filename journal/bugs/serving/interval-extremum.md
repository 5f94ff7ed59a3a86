# ANS-4: least and greatest compared intervals by field

**Found by:** the independent query tester.

**Symptom:** The least of `1 day 06:00` and `48 hours` was 48 hours.

**Cause:** These DuckDB functions do not normalize intervals. Sorting, `min`, `max` and windows were tested, and do.

**Fix:** They compare lengths in microseconds, in arrays too.

**Cost and limits:** More arithmetic for each row.

**Test:** `test_intervals_are_ordered_by_length_whatever_their_fields`
