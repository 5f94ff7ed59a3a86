# DATA-11: a read went back after a subscription

The independent tester of histories ran one gateway with all rows and one on query nodes. A subscription on the first sent version 202, and the next query on the
second returned 201, in 20 of 230 reads.

Cause: a gateway with all rows stores an upper bound of the versions that it shows, 200 ahead, and the other kind waits for those. Only queries raised the bound.

Fix: a subscription raises it before each version. So does `CREATE MATERIALIZED VIEW` before it returns, which had the same mistake, and which another tester had
seen once without a script. `wait_for` already did.

Cost: one write in 200 versions. While the metadata store is unreachable, a subscription pauses at the bound.

Test: `test_versions_of_create_and_of_a_subscription_are_below_the_stored_upper_bound`.
