# An aborted or open `ALTER COLUMN` hid the rows of an attached partition

The independent tester of PostgreSQL created, loaded and attached a partition in one transaction, and then ran an
`ALTER COLUMN` on it that failed. The view stayed `fresh` without the partition's rows.

Cause: equal `xmin` and `cmin` in the `pg_attribute` rows of a user column and of `ctid` counted as proof of
`CREATE TABLE ... PARTITION OF`, whose rows are all in the log. But `cmin` shares a header field with `cmax`, so any
attempt to update or delete the row overwrites it.

Fix: the proof uses only rows whose `xmax` is 0. Otherwise the partition is read like any attached one. Freezing could
clear an aborted `xmax`, but not while the slot's `catalog_xmin` precedes it, and the slot does not pass an attachment
before capture has seen it. Deleting the proof was rejected: each partition that is created and written during a backfill
would cause a repair.

Cost: none. Test: `test_aborted_ddl_does_not_hide_the_rows_of_an_attached_partition`, which also runs `VACUUM FREEZE`.
