# The uncounted stream could crash Valkey

## Problem

[The exemption from `min-replicas-to-write`](capture-counts-for-min-replicas-to-write.md) had run only on Valkey 9.1. The server protects the client of an RDB channel for a minute, or until a
`PSYNC` names it. Its history shows that `disconnectReplicas` skipped such a client until commit 9c5d004bf. So a primary that is demoted and loaded in that minute fails
`listLength(server.replicas) == 0` in `freeReplicationBacklog`. A session that ends, or a capture that is paused, between the fork and its `PSYNC` leaves such a client.

A build of 8.1.1 crashed so in `test_primary_survives_its_demotion_after_an_abandoned_exemption`. By the tags, the fix is in 8.0.7, 8.1.6 and 9.0.2. Earlier versions now get no request, and count capture as Redis does.
conda-forge has none of them, so the suite runs that test on 9.1, and tests the version rule by itself.

## Does the exemption help more than it harms?

On the fixed versions, yes. It costs one fork of a server that also forks for each `BGSAVE`. With a continuous `HINCRBY`, no case lost or repeated a command, or needed a scan:

| Case | Result |
|---|---|
| TLS, three sessions | Exempt in each |
| A session starts during a `BGSAVE` of 12 s | Current after 0.06 s, exempt after 13.1 s. The save succeeded |
| The link is blackholed for 5 s | The stream continues |
| Only the stream is blackholed | Detected after 8.1 s |

Two gains were unused. An exempt stream still ended when the real replicas did not suffice, which made the views `stale` and the next session counted again. It now continues.
A link with 2 s of delay stayed counted, because the timeout of 8 s could not tell it from a dead one. The timeout now grows by the delay of the first reply, up to 20 s. The server forgets a transfer after 60 s.

## Why the other windows stay

Both servers put a client that `PSYNC` continues into the counted state, with a current acknowledgement time, unless it names a completed fork. Only Valkey has that exception.

| Option | Why not |
|---|---|
| Wait for the fork before the first `PSYNC` | It waits for any running child: 13 s above, and minutes for a large `BGSAVE` or AOF rewrite. Each restart or brief cut would stop the views for that long, and `verify` too. Nothing holds the backlog meanwhile, so 10 MB of writes would cost a scan |
| Skip `repl-diskless-sync-delay` | The server does so only without `capa eof`, and then refuses the filter, so it would save every key to disk |
| Keep a spare transfer | It expires after a minute and pins the backlog, and a new process has none |
| `SYNC`, which needs no acknowledgements, or Redis 8's RDB channel | They start at the fork's offset, so the gap still needs a counted `PSYNC` |
| Connect only for moments, as on a cluster node without its quorum | It shortens the window without closing it, and fails for good once a second's writes exceed the backlog |

A running capture disconnects within about 0.5 s. The server itself counts a silent replica for `min-replicas-max-lag`, which is 10 s by default. A replica's URL has no window.
Expected failure: `test_paused_capture_does_not_stand_in_for_a_lost_replica_before_its_exemption`.
