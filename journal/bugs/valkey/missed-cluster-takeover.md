# Views stay on a Valkey cluster's former primary after a takeover, as `fresh`

Found by the independent tester of stores.

**Trigger.** A cluster of one shard loses the bus between its primary and its replica. The operator runs `CLUSTER FAILOVER TAKEOVER`, which is the failover that needs no majority of
primaries. The URL lists both nodes, the new primary first, and capture reaches both.

**Effect.** The view is `fresh`, with no warning, and lacks the new primary's writes. `wait_for` returns without them.

**Figures.** 1 of 2 rows after 70 s, with a reported lag of 0.1 s. With an intact bus, capture follows the takeover.

**Promise.** K9, F4 and B4, and `wait_for`'s "every commit made before this call". PostgreSQL's connector handles two writable hosts in a URL (PG22).

**Cause,** read from the code. A session asks only the primaries that it follows for the topology (`Cluster.fetch_head`). It never asks the URL's other hosts or a missing replica,
which would show a higher epoch. `Cluster` also has no `describe_unknown_lag`. A takeover of every shard by another site should behave alike, which was not tested.

**Fix.** After each probe of the head, a primary with fewer current replicas than the cluster lists has them asked whether they serve slots. If one does, the session ends, and the next
one [takes the highest epoch](isolated-first-cluster-host.md). A takeover by a node that capture cannot reach either looks like a dead replica, and is not detected.

**Cost.** Up to 1 s for each probe while a replica is silent. **Test.** `test_takeover_is_followed_while_the_former_primary_answers`.
