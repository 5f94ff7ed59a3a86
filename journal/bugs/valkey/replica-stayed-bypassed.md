# A Valkey cluster's replica stays bypassed after it has caught up, and a failover removes served rows

Found by the independent tester of stores.

**Trigger.** The primary sees its replica under another address than the cluster announces, as behind NAT. The script uses `replica-announce-ip`.
The replica is once marked `fail`, returns and catches up. At least 15 s later its link is down for 4 s, and then its primary is killed.

**Effect.** During the second fault, capture does not wait for the replica. The writes are served as `fresh`, with no warning, and the failover removes them.

**Figures.** 117 rows before the failover, and 17 after it. Without the first failure (`--control`), or with one address (`--same-address`), the 100 writes are not served.

**Promise.** K12 and B2. A replica is bypassed "until it has caught up", and the manual supports replicas that are not listed "under the address that its primary sees".

**Cause,** read from the code. The bypass is stored in `ReplicaHistory.delay_seconds` under the announced address. Acknowledgements arrive under the other one,
so nothing removes that entry. It applies again whenever `has_too_few` holds, for the rest of the source's life in that process.
Identify a replica by its node ID, or clear the listed addresses' entries once all replicas are connected and current.

**Fix.** The delay of a listed address is cleared once all replicas are connected. The address that the primary sees keeps its own, until it has caught up.

**Test.** `test_replica_with_two_addresses_is_awaited_again_after_a_bypass`.
