# MEMORY-3: a query with LIMIT 5 took a reader to 5 GB

**Found by:** the independent tester of limits.

**Cause:** a stream's batches were sized by the mean of a dictionary's entries, while half of the rows referred to one of 96 kB.

**Fix:** each batch is split by the lengths of the values that its rows refer to, before they are decoded. Reading ahead stops after four batches. The script's gateway now peaks at 341 MB.

**Cost:** two more gathers for each text column of a batch. That was not measured.

**Test:** `test_rows_that_refer_to_one_long_value_are_split`.
