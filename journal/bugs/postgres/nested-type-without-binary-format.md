# STOP-2: an array of a type without a binary format ended the log

Found while looking for other values that cannot be decoded. `pgoutput` sends text for a type that has no binary format,
but an array or composite always has one, which then fails for its members. Each write of an `isbn[]`, even in an unused
column, ended the stream, and so started a new log and a repair of the whole shard, with a growing delay.

The error is in the server, and `binary` applies to the whole stream, so capture cannot skip the value. Such a table is now
refused with the fix, and only its views wait. With `filter_publication` it is accepted if a column list omits the
column. The first fix accepted it whenever that setting was on, which the independent tester of the fixes broke with a
partitioned table (`test_column_that_the_log_cannot_send_is_refused_if_no_filter_omits_it`).

Cost: a table whose column of this kind is always NULL worked before, and is refused now.
Test: `test_table_with_a_column_that_the_log_cannot_send_is_refused_unless_it_is_filtered`.
