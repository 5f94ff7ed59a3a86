# A failed join condition could go unreported beside an error cell

**Found by:** reading the code, while joins were changed to run in batches. It was not reproduced.

**Cause:** A batch of matches in which a condition fails sets a flag, so that its tuples are later evaluated with their errors. A batch with an error cell took another path, which did not set it. If a
further condition then dropped the tuple with the cell, the failed match would have counted as true.

**Fix:** Any unknown condition sets the flag.
