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

Open: a Sentinel user without `+sentinel|sentinels`. Its Sentinels look like recreated ones, and distrusting them would make the views `stale` whenever a replica is down.

Tests: `test_lower_epoch_of_an_isolated_sentinel_is_refused_while_the_primary_is_unreachable`, with the expected failure, and
`test_isolated_sentinel_does_not_confirm_a_primary_that_has_lost_a_replica`.
