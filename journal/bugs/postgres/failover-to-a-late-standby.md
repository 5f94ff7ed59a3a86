# A failover to a late standby removed served rows

> Superseded in part by [The timeout for a late standby did not bound the delay](standby-timeout-did-not-bound-the-delay.md).

Replaces [failover.md](failover.md)

The earlier entry showed that exactness, freshness and durability cannot all hold when a standby is late for over 60 s, and built nothing.
But most failovers lose only the last moments, and the URL already names the servers that may be promoted. So a part of the log now waits
until those have flushed it. Chunks, lookups and repairs need no rule of their own, because each counts only at a checkpoint past its read.

| Source of a standby's flushed LSN | Verdict |
|---|---|
| `pg_stat_replication` | Its LSNs and addresses are NULL without `pg_monitor`, and it omits a disconnected standby. Only a fallback |
| `restart_lsn` of the physical slots | Any role sees it, but nothing maps a slot to a host. A fallback once the host has named its slot |
| `pg_last_wal_receive_lsn()` on the host (chosen) | Any role may call it, and the primary gets no request |

The wait is at most 30 s. After that the standby is skipped until it has the LSN that the primary had one probe earlier.

- A timeout for each part would let a slow standby add delay without a bound. So it counts from the first probe of the head that saw
  unpublished log. Wrong at first: probes of an idle source were not discarded, so the first commit after a pause waited only 1 s. A
  run with a killed standby showed it, by waiting 22 s instead of 30.
- Which standbys are awaited is in the session's state. Otherwise each reconnection would wait 30 s for a dead standby, and each failover
  for the dead primary. A host that is silent when first seen is not awaited.

Cost with an asynchronous standby on the same machine, at 40,000 inserts/s, three alternating runs each: p50 113-115 ms before and after, p99
214-216 ms before and 214-217 ms after, and 11.8-12.1 requests/s before and 17.0-17.3 after. That is one request to the standby for each batch,
so a remote standby adds its round trip. A standby that dies pauses views once, for 30 s. A URL with one host is unchanged.

What remains: a failover to a skipped or unlisted standby. `synchronized_standby_slots` closes that, at the price of stopping views with
the standby, and `check` warns of standbys outside it. Tests: `tests/sources/postgres/failover/test_standbys.py`.
