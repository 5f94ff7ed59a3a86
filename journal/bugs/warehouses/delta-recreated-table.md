# ROW-27: a recreated Delta table went back within one generation

The independent tester of the stores recreated one of two tables, and its position went from 5 to 0. While the table was
missing, capture went on without it and forgot its cursor, so it returned as a new table.

The resume token now keeps the last cursor of each table that has left. One that returns with another id or a lower version
starts a new log. Cost: that repairs the shard's other tables too, as it does when capture itself sees the recreation.
Test: `test_table_that_is_captured_again_never_goes_back_in_one_generation`.
