# A former primary was followed as fresh

> Superseded in part by [DATA-19](wait-for-followed-a-former-primary.md).

If a standby was promoted while capture could not reach it, and the former primary stayed writable, views missed every new write and said
`fresh`. To capture that equals a dead standby, which must not stop views. So it cannot fail closed, but it can stop claiming a lag.
While a host of the URL neither answers nor streams from the connected primary, the lag is unknown, and the message names the host.

| Test of "streams" | Verdict |
|---|---|
| Count the physical WAL senders | Rejected: a backup or an unlisted standby would stand in for the promoted host |
| The host's slot is active, or a sender has its address | Not enough: after a partition the sender lasts for `wal_sender_timeout`, 60 s by default, and an idle former primary shows no lag |
| That sender has also flushed an empty logical message from the previous probe (chosen) | A partition shows within two probes, about 10 s. It costs one small commit each 5 s, only while such a host is unreachable |

`crossfeed.wait_for` goes on with the connected primary's head. Making it wait would hang every call while a standby is dead. So during a
real split it can return without the new primary's writes, while the status says `lagging`.

Cost: after an ordinary failover the lag is unknown until the old primary returns as a standby or leaves the URL. Exempting it was rejected:
it can rejoin and be promoted again without capture seeing either. With several hosts, each probe has one more request to the primary and one to each standby.
Tests: `test_former_primary_has_an_unknown_lag_while_the_new_one_is_unreachable`,
`test_unreachable_standby_that_streams_is_awaited_and_leaves_the_lag_known` and `test_dead_standby_stops_neither_a_view_nor_wait_for`.
