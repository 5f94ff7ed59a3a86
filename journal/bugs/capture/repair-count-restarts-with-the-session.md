# A repair's count of changed rows restarted with the session

The counts by table were in the session's memory, and a table's comparison leaves the capture record once its view is repaired. So after a restart between two tables,
the status showed only the second: 2 rows instead of 1,002 in `test_count_spans_the_sessions_of_one_repair`.

The summary now stores the counts by table while any comparison is unfinished. Merging all summaries with one cause was rejected, because two separate repairs can have the same cause.
It costs no further write. Two views of one Valkey table, repaired by `verify --repair`, already counted each row once.
