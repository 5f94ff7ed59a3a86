# `round(x, 2)` of a `DOUBLE` was wrong near a half

**Found by:** a reviewer, who compared the NumPy path with DuckDB on chosen values. It was never released.

**Symptom:** workers computed `round(2.675, 2)` as 2.68, and DuckDB gives 2.67. Of 200,000 random values that end in 5, 20 to 24% differed, with 1 to 15 digits. A batch with a NaN went to DuckDB,
so one row could also get two results.

**Cause:** the shortcut multiplied by the power of 10 and rounded the product, which is itself rounded. DuckDB 2.0.1 does not. The random test's only such value, 1.005, gives the same result in both.

**Fix:** a batch goes to DuckDB if a product is within 8 ulps of a half, or above 2^44. On 20M other values, with 0 to 15 digits, both gave the same bits. Rounding the fraction apart
from the integer part was tried too, and still differed for 28 of the 200,000.
