# ANS-15: a DECIMAL in a list truncated the other numerics

**Found by:** the independent query tester.

**Symptom:** `a = ANY(ARRAY[b, c])` matched 1.2341 with 1.2349.

**Cause:** `a` and `c` were cut to the digits that decide a comparison with `b`, and then compared with each other.

**Fix:** The shortcut applies only if the DECIMAL is an operand of every comparison.

**Cost and limits:** Other lists are compared as text.

**Test:** `test_decimal_in_a_list_does_not_truncate_the_other_numerics`
