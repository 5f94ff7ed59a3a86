# Capture does not follow a Valkey cluster's failover while the URL's first host is cut off from the bus

Found by the independent tester of stores.

**Trigger.** The URL's first host is a primary that loses the cluster bus, and still answers capture. The majority promotes its replica, and serves every slot.
The script uses `DEBUG DROP-CLUSTER-PACKET-FILTER`.

**Effect.** The views are `stale` with "the cluster's primaries are changing", for as long as that host stays cut off. Capture reaches every current primary, and the URL lists two of them.

**Figures.** 100 of 200 rows after 90 s. With the same hosts in another order, capture follows the failover.

**Promise.** K9 and B4: the views are `stale` "until its replica is promoted".

**Cause,** read from the code. `connect_client` takes the first host that knows an owner for all slots. An isolated node still does, since it marks its peers only `fail?`.
`_check_primaries` then fails on another node, and every retry starts with the same host. Take the topology with the highest epochs, or skip a host whose `cluster_state` is `fail`.

**Fix.** A node's topology is accepted at once only if it suspects no other node. Otherwise the further hosts are asked, and the highest configuration epoch wins.

**Test.** `test_takeover_is_followed_while_the_former_primary_answers`, whose URL has the former primary first.
