# Replicas behind one address counted as one

Found by the tester of the connectors' fixes. The primary saw two replicas under the same address and port, as behind NAT or a sidecar proxy. One was cut off and then promoted, and 100 of 100 served rows reverted.
With two addresses, none had been served.

The gate kept the highest offset for each address. Equal addresses are now numbered from the furthest replica, as for PostgreSQL, so the last number has the lowest offset and is the one that goes missing.

Cost: if a replica reconnects while the primary still has its old connection, that counts as a late replica, and holds the views once for up to `replica_timeout_seconds`.

Test: `test_each_replica_behind_one_address_is_awaited` in `tests/sources/valkey_groups/test_replica_gate.py`.
