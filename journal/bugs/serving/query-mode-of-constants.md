# `mode()` of `greatest` or `least` of constants fails

**Found by:** the independent tester of queries, as a lead.

**Symptom:** `mode() WITHIN GROUP (ORDER BY greatest(1, 2))` fails with 42000, and with timestamps 22P02.

**Cause:** Judging by its errors, DuckDB checks a foldable argument of `mode(x ORDER BY x)` as a percentile's fraction. The gateway omits the order
only for the constants that it folds itself.

**Fix:** None attempted.

**Cost and limits:** Open. An argument that reads a column works.

**Test:** `test_mode_accepts_an_extremum_of_constants`, expected to fail
