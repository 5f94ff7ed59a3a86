# ANS-13: top rows omitted ties at zero

**Found by:** the independent query tester.

**Symptom:** `ORDER BY float, id LIMIT n` skipped rows.

**Cause:** The scan's threshold is a word, and -0.0 and 0.0 have adjacent words.

**Fix:** A float's threshold is one word wider.

**Cost and limits:** None.

**Test:** `test_top_rows_include_both_signs_of_zero`
