# Slow nodes

> Superseded in part by [STALL-1](../../bugs/cluster/noisy-workers-restart-a-step.md).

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

## On separate machines

docs/scaling.md has the 24 cells of one run. Its logs showed:

- A slow coordinator lost its lease after 5 s. Its nodes stayed with it for up to 2.5 s more, until it noticed. It now asks
  them to watch the lease while it is being compared.
- Its successor then took 2.0 to 2.6 s to start a version. I suspect the import of the connectors, with which it estimates
  the tables, so a standby now loads them in advance.
- Behind 4 Mbit/s, three captures moved after 5 s, and the fourth after 10 s. A holder did not probe if its read of the
  standby's record timed out, which is likeliest when it is slow. It now does.

The run was not repeated after these changes to the coordinator's and the capture's takeover. A slow disk cost nothing,
because 2 million orders fit in the page cache. State that does not fit was not tried.

The test machine's kernel has no `netem`, so `delayed-link` sends packets through a TUN device. `slow-disk` stops the whole
process in proportion to its file I/O, which is harsher than a disk that blocks single threads.

After runs that began with only the kernels that nodes compile at start, no worker, query node or gateway had compiled
another on a version's path. The first `avg` of decimals did compile for 13 s, so those kernels now compile at start too.
