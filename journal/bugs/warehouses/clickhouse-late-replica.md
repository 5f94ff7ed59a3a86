# ROW-36: a ClickHouse poll could reach a late replica

The author of the list of promises found it in the manual. Nothing checked which server answered, so behind a load
balancer published rows reverted.

Each query of a session now fails unless `serverUUID()` is the one that capture has stored (see ROW-40). A separate query
would not do, because the next request can go elsewhere. The guard is a scalar subquery, so it also runs on an empty table.
A new generation for each switch was rejected, since the rows would still revert.

Cost: behind a load balancer the views are `stale` whenever it picks another replica.
Test: `test_poll_is_refused_on_another_replica`.
