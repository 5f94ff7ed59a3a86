# A slow metadata store stopped a capture that has a query budget

The first shared budget made capture an ordinary member. Reading it for ways to stop a pipeline showed three faults, and a script confirmed each.

1. Capture read and wrote its key on the query's path, under a lock. The loop that renewed the key never ended once a read and a write took 1.5 s together.
2. Each capture wrote every 1.5 s, also when almost idle. So metadata writes grew with the shards, faster than those of their leases.
3. The probe of the route to the source subtracted its wait for the budget only if it finished within 1 s. Behind 20 queries at a limit of 10, it reported
   a delay of 0.98 s, at which a standby takes the lease from a healthy capture.

One thread asked for queries for 10 s under a limit of 100, with a delay added to each request of a SQLite store. One run each:

| Case | Before: queries, reads, writes | After |
|---|---|---|
| 4 queries a second | 40, 27, 7 | 40, 0, 0 |
| Saturated | 950, 27, 7 | 951, 20, 0 |
| Saturated, 0.1 s for each request | 679, 24, 6 | 942, 20, 0 |
| Saturated, 0.6 s | 2, 11, 6 | 498, 17, 0 |
| Saturated, 0.8 s | 0, 7, 6 | 337, 13, 0 |

| Option | Result |
|---|---|
| Renew and read in a background thread | Ends the stall, but keeps the writes, and exceeds the limit while the store is slow |
| Capture has no key, and the others assume that it runs | No writes. But with equal shares it must read before every query, since its share has no lower bound |
| **The others share at most half, and capture reads only to use more** | Chosen. A failed read means half the rate, so it neither blocks nor exceeds the limit |

A first draft let the permission expire while a thread slept for its start. At a limit of 1 that is every query, so the thread now waits up to 0.25 s for a
new read. Those waits are why the last row is below half.

The cost: a command or the planner gets half of the budget even if no capture runs, and always waits 0.75 s for its first query. A restarted capture no
longer shares with its predecessor's key. A command that may not write to the store can still add its half to a saturated capture's whole.

The probe's timeout now runs only while it does not wait for the budget. The same case reports 0.0 s.
