# STOP-27: a mostly NULL text column ended the session

**Found by:** the independent query tester.

**Symptom:** `internal error: ZeroDivisionError`.

**Cause:** The batch size was divided by the mean row size, which rounded to 0.

**Fix:** A row counts as at least one byte.

**Cost and limits:** None.

**Test:** `test_text_column_with_less_than_a_byte_per_row_is_readable`
