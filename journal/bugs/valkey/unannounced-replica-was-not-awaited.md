# A Sentinel failover to a replica with `replica-announced no` removes served rows

Found by the independent tester of stores.

**Trigger.** A replica has `replica-announced no`, which hides it from `SENTINEL REPLICAS` and does not prevent its promotion.
Its replication link is down for 4 s, and then the primary is killed.

**Effect.** Capture stops waiting for the replica as soon as it disconnects, although it has seen it. The writes are served as `fresh`, with no warning,
and the failover removes them.

**Figures.** 102 rows before the failover, and 2 after it. With an announced replica, the 100 writes are not served.

**Promise.** K12 and B2: a change is served only once every promotable replica has it, or is bypassed with a warning. The manual includes replicas
"that neither Sentinel nor the cluster lists".

**Cause,** read from the code. `ReplicaGate._list_expected_replicas` returns the listed and the connected replicas. One that is only in `_seen_offsets` is dropped
whenever there is a listing. `num-slaves` in `SENTINEL MASTER` could show that the listing is incomplete.

**Fix.** Every replica that the primary has reported is awaited until its timeout, listed or not. The sessions of one process share that set, since a network fault often ends capture's
connection together with the replica's. `num-slaves` was not used, because it counts capture too.

**Cost.** A retired replica, or one that the cluster knows under another address, delays the views once for `replica_timeout_seconds`. **Test.** `test_unlisted_replica_is_awaited_after_it_has_disconnected`.
