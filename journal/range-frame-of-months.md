# A RANGE frame of months differs from PostgreSQL's

**Found by:** an independent tester of queries, in 69 of 4,000 hourly rows.

**Cause:** March 29, 23:00 less a month is later than March 30, 00:00 less a month. PostgreSQL never moves a frame's bound backward, and DuckDB searches for each row's.

**Not changed:** The gateway's frame has exactly the rows that PostgreSQL itself selects with `BETWEEN at - interval '1 month' AND at`. A running maximum of the bound in a further window could imitate PostgreSQL.
That was not built, since it would drop rows that are within the frame. A refusal would remove a common query. The manual states the difference.

**Test:** `test_frame_of_months_has_the_rows_within_its_bounds`. `test_frame_of_months_has_the_rows_of_postgres` is expected to fail.
