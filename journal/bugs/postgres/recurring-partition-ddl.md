# A series of dropped partitions held its whole shard

The independent tester of PostgreSQL dropped a partition every 0.15 s. No view of the shard got a version for the 76 s of the job.

Cause: the log does not say where DDL committed, so a checkpoint must follow the head at which the catalog showed it. Capture then
read the log for a whole batch, by the end of which the catalog showed the next drop.

Fixed in part: for 0.5 s after a new lower bound, a read lasts 20 ms, so the checkpoint usually precedes the next statement.
DDL that recurs within the log's delay and a few round trips still holds the shard. Any earlier position might be on either side of
a drop. `test_position_advances_although_each_batch_finds_a_dropped_partition` is expected to fail.

Cost: up to 25 small batches after DDL during a backlog. Test: `test_read_that_awaits_the_position_of_a_drop_is_short`.
