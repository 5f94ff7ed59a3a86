# LIMIT-9: a slow or lost capture kept its lease too long

Both parts were known from the manual.

**A slow route to the source** was no part of the probe by which a holder and its standby are compared. A capture's probe now also connects to
its source and asks for its identity, and the larger of the two delays counts. A source that is slow for both moves nothing.
Test: `test_lease_leaves_a_capture_with_a_slow_route_to_its_source`.

**The lease grew by 3 s for every 40 shards**, which bounded the captures' total requests to etcd. It now stops at 7 s, with a renewal every 2 s and a poll every second.
So a standby takes over within 9 s. These are single runs of 400 holders and 400 standbys, without captures, against three members on a busy machine. No lease moved.

| Lease | Renewal | Poll | Cores for each member |
|---|---|---|---|
| 30 s, as before | 5 s | 2 s | 0.29 to 0.38 |
| 7.5 s, with all intervals in proportion | 1.25 s | 0.5 s | 0.76 to 0.89 |
| 7 s, as chosen | 2 s | 1 s | 0.53 to 0.66 |

Cost: above 160 shards, etcd's load grows with their number. Releasing the lease of a capture whose connection has closed was rejected, because an overloaded
coordinator closes all of them at once. Test: `test_lease_of_one_of_many_shards_expires_within_10_seconds`.
