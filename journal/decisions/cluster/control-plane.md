# The control plane at hundreds of nodes

> Superseded in part by [group commits of the captures' records](capture-records.md).

## Work that grew with the cluster

| Problem | Change | Its own gain |
|---|---|---|
| Every follower read every piece of a manifest node | A part per 16 ranges. Sections of one object would have left that object hot, and pushing pieces would have loaded the coordinator | At 1,000 ranges a follower reads 7 kB instead of 526 kB |
| Every node read the lease each second | Every 30 s, or when the coordinator reports its own renewal overdue | etcd reads with 96 workers: 144 a second, then 19 |
| Every capture renewed, polled and listed at a fixed rate | Intervals grow above 40 shards, which also delays a capture's takeover | etcd served about as many requests for 403 shards as for 129, at a longer version interval |
| The coordinator read each segment's header | Captures report them | One read fewer per shard and version |
| Garbage collection listed every 3 s | A commit names what it removes. Listings back off to 10 minutes, and start again after a failed attempt | Not measured |
| Placement scanned all workers for each range | Workers are grouped by load | 1,000 workers: 396 ms, then 25 ms |
| One merge at a time | Up to three, each on the layers after the last. A failed range goes to another compactor | Tested, not measured |
| One bucket | Names are hashed over buckets. A shard's segments stay in one, or each capture would list them all | Not measured |

A snapshot still has every piece: with 96 layers and 1,000 ranges, 44 MB and 1 s of the coordinator's CPU per
merge, and 2.7 s to read at a takeover.

## The connection storm

I had guessed that etcd would fail first, and made its pollers back off. With 770 nodes it was the coordinator.
It closed connections while it checked its configuration against 403 shards, every node came back within a second,
and handshakes then took longer than their 1.5 s timeout. No node connected for 90 s. Now the coordinator accepts
nodes at once and skips the check of an unchanged file, and a node backs off, and waits 20 s for the handshake
of a coordinator that renews its lease. With 920 nodes, none was then refused, and planning and backfill
took 63 s instead of 141 s. That run also had the longer silence timeout, so the changes were not measured apart.

Heartbeats and reports then kept its one-core machine 65% busy, hence `silence_timeout_seconds`. At 10 s,
the machine was 35% busy, with 150 more nodes.

## Twenty views

Two workers, 500 changes/s, on a busy machine. Versions a second, of all views together:

| Variant | Versions/s |
|---|---|
| A thread for each replica, all at once | 4.8 to 6.0 |
| At most three views' steps at once, in the coordinator | 5.0 |
| Segments decoded without a thread pool | 5.6 |
| Both | 5.8 |
| One lock in each worker, and no thread pool | 21 |
| **A lock that its holder loses after 0.25 s, or when it waits for I/O** | 16 |

The coordinator's limit did nothing, because its slots expired as soon as steps were slow. A plain lock would let
one backfill, or one slow write, hold back every view. An idle coordinator with 20 views went from 0.22 to 0.17
cores by scheduling without a thread. It still commits two records a second for each view, as positions move.

## Resizing

Many small fixed ranges would avoid reloading, but each range has a fixed cost in every version. So new ranges load
beside the old ones, and take over between two versions. From 4 to 14 workers on 1M orders, that took 2 s, and the
lag stayed under 2.1 s.

It failed at size. I doubled the workers four times under 400,000 changes/s, and paused the coordinator to build
backlogs. The first resize took under 20 s. Then each long pause ended the coordinator's term, which discards the
ranges that are loading. In the end 64 workers each read pieces eight times as wide as their range, and captures'
writes timed out for a minute. The lag reached 169 s.

Now a quarter as many loads as ranges run at once, and at least two. That alone would leave a second cost: a loaded
range reads every layer of the wider range until it takes over. So one resize at most quadruples the ranges. Pieces
split by partition would remove both costs, but would enlarge every manifest for a rare event. A limit that adapts to
the lag could stop the resize that an overloaded cluster needs. I built neither.

The scenario `resize`, alternately without and with both limits, on 16 cores at a load average of 70 to 140:

| | Maximum lag (s) | Time until 64 ranges run (s) |
|---|---|---|
| No limits | 10.0, 8.8, 6.6 | 12, 10, 10 |
| **Limits** | 6.3, 5.2, 4.5 | 44, 31, 31 |

All samples were exact. The writers of orders fell up to 4 s behind their schedule, and others up to 14 s. The two
limits were not measured apart. The price is a slower resize, and a longer time without standbys. This run is too small
to reproduce the 169 s, and the large one was not repeated.
