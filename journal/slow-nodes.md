# Slow nodes

## Problem

On 216 machines, a capture host capped at 4 Mbit/s kept its leases beside a healthy standby, and the lag reached
81.6 s. A worker with 300 ms of delay and 20 Mbit/s cost 19 s, and a slow coordinator 12 s. Leases and heartbeats are
a few bytes a second, so a node can be useless long before it misses one.

## Options

| Option | Outcome |
|---|---|
| Hand over when the role's lag is high | Not built. A late source or a slow store looks the same, and the standbys would take turns |
| Compare the role's recent request times with the standby's | Not built. A standby makes no comparable requests, and a busy holder always looks slower than an idle standby |
| Run each step on the primary and the standby | Not built. It doubles the workers' cost, and helps no other role |
| **Both run the same probe, and the process's own CPU time is subtracted** | Chosen |

The standby decides, and only if the holder was four times slower both before and after its own probe. One
stall of the store therefore moves nothing. A holder probes only on suspicion, and only if a standby has announced itself.

The remaining way to flap is a role whose own traffic fills any holder's link. No probe can tell that from a slow
link, so the lease counts successive moves, and each holder keeps it four times as long as the last.

## Measurements

`crossfeed fault-test` with 100,000 orders, 8,500 changes/s, three workers and faults of 20 s, on a shared machine.
One run each. The lag without a fault was 0.7 s.

| Maximum lag (s) | Coordinator | Capture | Worker |
|---|---|---|---|
| Stopped for 95% of the time | 2.7, moved | 1.9, moved | 3.8, not moved |
| 4 Mbit/s, with a probe that only wrote | 1.0 | **23.0** | 0.9 |
| 4 Mbit/s, with the final probe | | 4.9, moved | |

My first probe only wrote 256 KiB. But capture receives ten times what it sends, so the link was full in the other
direction, and none of its own requests was slow either. The probe now reads 1 MiB too, and falling behind the log
is a suspicion. Because a late source also causes that, and a capture's writes may be billed, such probes back off
to one in two minutes.

At this load the coordinator and a worker need less than 4 Mbit/s, so those two cells show nothing about moves.
