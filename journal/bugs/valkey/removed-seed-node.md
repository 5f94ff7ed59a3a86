# ROW-7: a removed Valkey node was taken for the cluster

The independent tester of the stores removed the URL's first node, and the view lost its rows. That node still answers
`CLUSTER NODES`, as a cluster without slots, and nothing checked slot coverage.

`list_primaries` now requires an owner for every slot, and `connect_client` tries the next address otherwise. Cost: one
more request per node and connection, and a cluster with unassigned slots is `stale`.
Test: `test_seed_node_outside_the_cluster_is_skipped`.
