# `stddev` of huge integers overflowed

**Found by:** the gateway's developer, from a lead.

**Cause:** The squares of `bigint` values were summed in 128 bits, which three values near 2^63 overflow.

**Fix:** A value is split into two digits of base 3,037,000,500. Each product of two digits fits 64 bits, so the three sums cannot
overflow, and they are combined exactly.

**Cost and limits:** At first these sums took 240 ms instead of 22 ms for 5 million rows, because the scan kernel cannot divide. It now knows the
quotient and remainder of a value below its divisor, which covers every column whose squares it could compute before: 24 ms.

**Fixed-scale values:** Their squares overflowed a `DECIMAL` too, as with `numeric(38,9)` values near a billion. For a type of over 14 digits, the values
that have more are now squared and summed separately. The scan kernel does not compute that: `var_pop` of 5 million `numeric(18,2)` values on
two threads took 151 to 198 ms, against 21 to 26 ms before. Narrower types are unchanged.

**Regression:** The independent tester of the latest fixes found that `stddev` of 1.5 million `numeric(18,12)` values above 100 took 3 s instead of 0.08 s,
because each was squared as text. They are now split into digits like an int8, and the same query takes 0.28 s.

**Tests:** `test_variance_multiplies_no_text_numerics_for_each_row`, `test_variance_of_huge_integers_is_exact`, `test_variance_of_huge_fixed_scale_values_is_exact`
