# An isolated Sentinel was trusted

The tester of the connector fixes noted that a stale Sentinel behind a load balancer sends capture to the old primary while the current one is unreachable. The developer found a
second case: if capture, the old primary and one Sentinel are on the small side of a partition, that Sentinel's answer kept the views `fresh`.

A failover needs a majority of the Sentinels. So one that has missed it cannot reach that majority, or it would learn the new epoch within 2 s. Capture now reads `SENTINEL SENTINELS`
at the start of a session and while a known replica is missing. If the peers that are disconnected, or have left a PING unanswered for a second, are a majority, that Sentinel neither
lowers the stored epoch nor confirms the primary. The flag `s_down` would come 30 s late.

| Other option | Why not |
|---|---|
| Never accept a lower epoch | Recreated Sentinels and servers behind one host name would stop capture for good |
| Refuse the stored primary's predecessor, by its replication ID | A restart changes that ID, and the old primary has usually restarted |
| Refuse a lower epoch from a known Sentinel ID | `SENTINEL REMOVE` and `MONITOR` reset the epoch and keep the ID |

Cost: if most of the listed Sentinels have been retired without `SENTINEL RESET`, a missing replica makes the views `stale`.

Without `+sentinel|sentinels`, a stale Sentinel looked like a recreated one, and capture went back to the old primary. A lower epoch now needs a Sentinel that lists
its peers or has none, and the error names the grant. Cost: after Sentinels are recreated for another primary, such a user needs the grant.

Without that grant, capture stays on a replaced primary if it has never reached a current Sentinel. No row reverts, but the lag was understated. `SENTINEL MASTER` has no
state of the peers, and the primary sees only a missing replica, so the replies equal those after a replica's crash. Distrusting them would stop the setup that the last
release documents whenever a replica is down, which includes every failover. So capture goes on, and [reports its lag as unknown](fresh-without-evidence.md)
while a replica is missing and under half of the Sentinels answer. `num-other-sentinels` gives their number.

Tests: `test_lower_epoch_of_an_isolated_sentinel_is_refused_while_the_primary_is_unreachable` and
`test_isolated_sentinel_does_not_confirm_a_primary_that_has_lost_a_replica`.
Without the grant: `test_lag_is_unknown_after_a_replicas_loss_without_permission_to_list_the_sentinels_peers`.
