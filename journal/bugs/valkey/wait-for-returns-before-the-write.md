# `wait_for` returned before the write while a Valkey replica's lag was unknown

## Problem

If the URL leads to a replica and capture cannot query its primary, `fetch_head` returns the replica's own offset.
`wait_for` took that for the head of the log. With the replica paused (`CLIENT PAUSE WRITE`), it returned although
the view lacked a write that the primary had confirmed before the call.

## Options

| Option | Result |
|---|---|
| `WaitTarget.is_reached` requires `is_lag_known` | Passed the reproduction as a prototype. Rejected: PostgreSQL also reports an unknown lag while a listed standby is dead, and that ordinary fault must not stop `wait_for`. It also keeps a replica's head that was read earlier, and accepts it once the lag is known again |
| A second flag in `CaptureRecord`, `Cursor` and `ShardStatus` | Three stored or transmitted fields for a property of one probe |
| Capture answers the head request without an offset | Chosen. `HeadRead(generation, None)` already means "ask again" during an outage, so the gateway is unchanged |

`SourceSession.is_head_sufficient` is true by default. Valkey returns false whenever its lag is unknown. That includes a
missing replica while most Sentinels are silent and the others may not list their peers, which needs two faults.

## Cost

No query and no stored field. A call without a position now waits until capture can query the primary, or until its
`statement_timeout`. A call with a position is unaffected.
