# A join key with columns of two tables (STOP-4, STOP-26)

Found by the independent testers of joins and of the engine. With an error in one column of such a key, two rows got
one row key, and the view stopped for good. Without one, an order with 5,000 children took 1.5 GB.

Cause of both: the planner probed by a part of the key if that was the *left* table's primary key, and tested the
rest as a condition. All children of a parent then met all others. The join still counted as unique, but an unknown
condition keeps every match.

Fix: a part of the key is probed only if it is the right side's primary key. Otherwise the left side gets a stage that
has the whole key. Stored plans with a join condition are rebuilt from their mirrors.

Cost: one more stored stage for such a join.

Tests: `test_error_in_a_key_from_two_tables_leaves_row_keys_unique`, `test_key_from_two_tables_takes_linear_work`.
