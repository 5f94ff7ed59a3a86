# Takeovers, catch-up and restarts

## Problem

The first matrix missed 10 s in four cells, a 10-minute backlog took 120 to 156 s, and a restart of everything took
57 and 149 s. The first two were measured where the sources and their load took six of eight cores, so they mixed the
system's faults with the test bed's. The sources now run on a second machine. The final figures are in docs/internals/fault-tests.md.
They have both more cores and the changes below, and no run separates the two.

## Catching up

A harness stored a backlog of 23 million order changes once, and replayed it on three workers with standbys and two
gateways. The machine's load average was 120, so only the CPU times mean much.

| Run | Wall (s) | Workers, gateways, compactors, MinIO (CPU-s) |
|---|---|---|
| Commit fb08f74 | 46.0 | 24.7, 28.7, 4.8, 6.6 |
| Commit 30898e2 | 39.5 | 20.9, 30.4, 4.5, 5.1 |

All three suspects were wrong. Steps already took 2 million changes each and ran back to back, compaction held nothing up,
and a gateway skips to the newest version. The whole catch-up costs about 70 CPU-seconds, and the old run had two cores for that
and everything else. With eight cores, under load, it took 47.9 s: 16 steps, most of 2.4 to 3.9 s, each served within about 2 s.

The time still grows with the outage. One range reads and collapses a shard's whole share while the others wait, so more workers
should gain little. Two options were not built: reading the next step's input during the current one, and letting workers advance
an unpublished version while the view is stale. Only the second would meet 60 s after much longer outages.

## Where a takeover's time goes

A partitioned coordinator, with two views on partial mirrors at 40,000 changes/s, from its log:

| Part | With 4 MinIO nodes (s) | Also query nodes and exporters (s) |
|---|---|---|
| The lease expires | 3 | 3 |
| Workers connect | 0.4 | 1.1 |
| Replicas synchronize, and the version is scheduled | 0.9 | 2.1 |
| The step with the backlog | 2.6 | 5.3 |
| The rest: the lost version's age, and serving | 2.1 | 2.6 |
| Lag | 9.0 | 14.1 |

The second machine was short of CPU, and its host stole up to 0.9 cores. On another, with one MinIO node, the same fault gave
4.8 s. A profile of the workers showed no single cause.

Two waits were needless. A node tried the old coordinator for 1.5 s without reading the lease, and slept for 20 times its last
read's duration, so one slow read cost up to 3 s. It now polls while it connects, and goes by the faster of two reads. From the
lease to the placement, restarts on the loaded machine took 1.8 and 4.1 s before, and 2.4 and 0.7 s after.

A lease of 2 s would gain a second. It was rejected, because one request to a failed etcd member takes 1.5 s, and would then move every role.

With lookups, PostgreSQL's capture is the slowest cell, at 7 to 8 s instead of 5. Its snapshots end with it, so lookups
wait until the successor's log has reached a new one.

## Who gives up a role

| Fault | Before | Now |
|---|---|---|
| A coordinator cut off from the workers only | No progress while it lasted | Workers report it through etcd, and it hands over if most are gone: 7.2 s |
| The store stalls for 16 s | Every capture and the coordinator handed over | The holder *offers* its lease, and a standby takes it only if its own write succeeds. A 35 s stall moved no capture |
| Only the holder is cut off from the store | 34.7 s for a coordinator, with an offer after three failed commits | An offer after 1 s of waiting and a failed probe: 8.0 s, and 5.8 s for a capture |
| A worker waits for the store | A straggler, whose copies moved away and back | Its standby runs the range, and no copy moves: 6.4 s |

The last three rows are at 2,200 changes/s. Handing over whenever no worker is connected would have been simpler, but two
coordinators without any workers would alternate, and never report the cause.

## Restarting everything

In the log of the 149 s restart, placement came at 16 s and the workers had loaded at 76 s. They loaded all twelve copies at
once, beside two gateways, from four one-core MinIO nodes. The logs do not divide the remaining 73 s between the gateways' load and
the backlog. Standbys now load after the primaries (journal/decisions/cluster/control-plane.md), and a gateway loads twice as fast. On one machine, at about 6 million orders,
a restart takes 19.4 s: about 6 s to start the processes, 3 s for the old lease, 0.7 s to connect, 6 s to load and 3 s for the backlog.

## What the exporter's cells found

- By reading, before the first run: a fenced exporter exited. It now becomes a standby.
- After a pause of all MinIO nodes, the export stood still for 122 s. A write of `N.json` had hung, and apparently kept that name locked
  until the client's timeout of 120 s. Other writers go on under a new name, but a Delta commit cannot. Small writes now time
  out after 20 s. The one repetition gave 4.4 s, so it probably did not meet the hang.

## A Delta Lake capture's takeover

The audit's partitioned capture host cost that source 12.1 s once, and about 6 s the next time. A new session replays the commits since
the table's last checkpoint, of which there are up to 99. With a backlog it did so twice, for the cursor's version and for the head.
It now applies the backlog to the first result. One run each, behind the warehouse's limits, with a backlog of three commits:

| Commits since the checkpoint | Before | After |
|---|---|---|
| 5 | 0.96 s, 52 requests | 0.68 s, 32 requests |
| 92 | 3.85 s, 400 requests | 2.21 s, 206 requests |

That can explain 3 s of the 6 s between the two takeovers, and the rest is unknown. The fault was not repeated on separate machines.
A standby that follows the table's log would remove the replay altogether, for twice the idle requests. It is not built.

## The test bed's own faults

- `corrupt-cache` had always passed, because DuckDB never read the damaged file: all its blocks were in memory. A spilling query now
  evicts them, and the test fails unless the gateway notices.
- Four backfill runs failed for the test bed's reasons, and passed when repeated. One started before its sources. In three, on etcd, a process
  could not bind its port, because those hosts' ephemeral ports start at 16384. Two of them reported `recovery`, and one `durability` for the
  gateway that never started. Ports are now reserved below that.
