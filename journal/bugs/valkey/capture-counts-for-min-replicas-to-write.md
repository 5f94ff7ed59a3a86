# Capture counted for `min-replicas-to-write`

> Superseded in part by [The uncounted stream could crash Valkey](uncounted-stream-crashes-the-server.md).

Replaces [min-replicas.md](min-replicas.md)

## Problem

The server counts every consumer of its stream, so it accepted writes that too few real replicas had. Capture disconnected when the real ones did not suffice, with three gaps:
without `CONFIG GET` it assumed a setting of 1, it notices a loss only after up to 0.5 s, and a paused capture counts for `min-replicas-max-lag`.

## The setting

`INFO` shows only that it is positive. Capture now refuses such a primary unless it may run `CONFIG GET`, or `min_replicas_to_write` is declared.

## The windows

The expectation was that only streaming from a replica closes them. That was wrong. In `replication.c`, `refreshGoodReplicasCount` counts a client if its state is
`REPLICA_STATE_ONLINE` and its last acknowledgement is recent.

| Way around that test | Result |
|---|---|
| Never acknowledge | `PSYNC` sets `repl_ack_time`, so the client counts for `min-replicas-max-lag`, and `repl-timeout` drops it after 60 s |
| Acknowledge offset 0, or announce port 0 | Neither is tested there |
| Stay in `REPLICA_STATE_BG_RDB_LOAD` | Works. A `PSYNC` after `REPLCONF set-rdb-client-id` gets the stream in that state until its first `REPLCONF ACK`. `REPLCONF rdb-channel 1` does not check `dual-channel-replication-enabled` |

On a stock Valkey 9.1.0 with `min-replicas-to-write 1` and no replica, such a stream received every command, `SET` failed with `NOREPLICAS`, and a `repl-timeout` of 3 s did
not drop it. The ID arrived after 5.0 s, which is `repl-diskless-sync-delay`.

| When to use it | Result |
|---|---|
| Before each `PSYNC` | Adds 5 s to every reconnection, for each primary. At 2 MB/s that overflows the default backlog, so each would cost a scan |
| Start counted, and switch when the ID arrives | Chosen. The server keeps the stream from the fork's offset, so the switch cannot miss the backlog |

`INFO` shows no lag in that state, so the keepalives cannot prove that the link is alive. An exempt stream counts as dead after 8 s without data while the server is ahead.
A link whose first reply takes 2 s stays counted, because it would fail that test in every session.

## Cost and what remains

One fork for an RDB without keys per session and primary, only if the setting is on. The earlier checks and their windows remain for the first 5 s of a session, or until a running `BGSAVE` ends, on Redis,
on a delayed link, and for the stream of `verify`. Valkey 8 was not run. A server that rejects the request leaves the stream counted.
