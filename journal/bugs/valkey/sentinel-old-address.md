# STOP-23: capture stayed on the old primary until a failover had ended

The independent tester of the stores slowed a second replica's synchronization. Until that ends, the leading Sentinel answers
`SENTINEL MASTER` with the new epoch and the old address.

Capture now takes the address from `GET-MASTER-ADDR-BY-NAME`, as clients do. If the user lacks that permission, the answer of a Sentinel
that is in a failover ranks below the others'. Test: `test_promoted_replica_is_followed_before_the_failover_ends`.
