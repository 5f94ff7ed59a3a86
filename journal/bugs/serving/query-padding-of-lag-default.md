# A pattern on `lag` of a `char(n)` with a default was refused

**Found by:** the independent tester of queries, as a lead.

**Symptom:** `lag(code, 1, 'zz') OVER (...) LIKE 'z_'` failed with 0A000, a regression of [the padding fix](char-patterns-in-queries.md).

**Cause:** The column and the default have different lengths, and only the result was padded.

**Fix:** The arguments of `lag` and `lead` are padded one by one, like the branches of `CASE`.

**Cost and limits:** One `rpad` for each row and argument.

**Test:** `test_pattern_sees_the_padding`
