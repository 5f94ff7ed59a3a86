# A RANGE frame of months had other rows than PostgreSQL's

**Found by:** the independent tester of queries.

**Symptom:** `RANGE '1 month' PRECEDING` over hourly timestamps counted 721 rows instead of 698 on March 30. Days across a clock change differed too.

**Cause:** Such a sum is not monotonic. PostgreSQL never moves a bound backward, and DuckDB searches for each row.

**Fix:** `emitter/frames.py` takes the running extremum of the sums in a subquery, and gives DuckDB an offset in microseconds for each row. The sums
come from the templates, so they follow PostgreSQL's zone rules. A `time` key is also converted to microseconds, so that it cannot wrap at midnight.

At first the manual only stated the difference, since DuckDB's frame has the rows that `BETWEEN at - interval '1 month' AND at` selects.
But the promise is PostgreSQL's answer.

**Cost and limits:** A second window for such frames. Date keys and fixed offsets are unchanged.

**Test:** `test_range_frame_never_moves_backward`
