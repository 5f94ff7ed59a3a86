# `verify` runs out of memory on large sums of floats

**Found by:** one earlier run with eight sums of 15 million rows. The developer of the engine reproduced it with a lower limit.

**How it shows:** Eight sums of a million doubles fail with a `memory_limit` of 128 MB, and pass with 256 MB. The same sums of integers pass with 64 MB.
So the real limit of 2 GB holds between 64 and 128 million values. `verify` then exits with 1.

**Cause:** An exact sum is computed by a Python function of `list(value)`, and DuckDB does not spill the state of `list`.

**Not fixed.** DuckDB's own `sum` and `fsum` round, so they would report correct views, and its Python client cannot define an aggregate.
Summing in parts takes a second level of grouping in the view's SQL, which was not attempted.

**Test:** `test_sums_of_doubles_take_bounded_memory`, which is expected to fail.
