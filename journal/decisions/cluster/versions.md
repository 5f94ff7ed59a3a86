# The fixed cost of a version

## Problem

On 216 machines and default intervals, 399,000 changes/s on 24 workers had a p99 lag of up to 3.6 s, and 18.8 s at the
coordinator's loss. With 340 workers and 387 shards, 40,000 changes/s had a median lag of 10.2 s. A version took 3.4 s
for 440 changes a worker, the run made 193,000 object writes and 108,000 etcd transactions, and an etcd host was 95% busy.
A hundred views at 2,000 changes/s lagged by 10 s.

## The path and its floor

| Part | Serial waits before | Now |
|---|---|---|
| Capture | Half a batch, a write, a transaction, a message | The same |
| Coordinator | Half a cycle, a message | The cycle excludes the commit |
| Step | A read, the exchange rounds, a write, a message | No write if the share is small |
| Commit | A write, a transaction, a message | The same, with the bundles beside the manifest |
| Reader | Two reads, the apply | The same |

Assume 2 ms for a round trip, 10 ms for a write and 5 ms for a read or a transaction. The requests then add up to
about 70 ms, and 440 changes are 3 ms of work. With two half intervals the floor is near 0.3 s. So nearly all of the
10.2 s was queueing. The counts show where: 387 shards offer 1,935 segments a second, and the workers wrote 100 objects a second.

## Changes

All runs shared a 32-core machine whose load average went from 5 to 170, so **times compare poorly, and only counts
are precise**. Each is one run, and they did not alternate.

`scenarios/many-processes.toml` has 16 workers, 11 shards and 2,230 changes/s for 50 s. It kills a worker and then the
coordinator. Writes include MinIO's barriers. Every sample was exact.

| Code | Host busy | Versions | Writes | Workers' CPU per version | A version | Lag p50 | At the coordinator's loss |
|---|---|---|---|---|---|---|---|
| Before | 64% | 210 | 10,762 | 0.71 s | 159 ms | 0.5 to 0.6 s | 4.5 s |
| Before, with the segment store | 61% | 223 | 11,170 | 0.63 s | 118 ms | 0.48 s | 4.2 s |
| Bundles | 84% | 113 | 3,778 | 0.73 s | 356 ms | 1.10 s | 8.5 s |
| Also one acknowledgement, the standby, pipelining | 85% | 179 | 4,177 | 0.55 s | 283 ms | 0.81 s | 2.0 s |
| The same | 60% | 244 | 4,568 | 0.52 s | 87 ms | 0.42 s | 1.6 s |

- **Bundles.** A version of 16 small shares is 2 objects instead of 17. Most of the remaining writes are segments.
- **One acknowledgement for each peer and step** probably explains the workers' CPU time. With none at all, a
  message that is lost after its sender has finished would hang the step.
- **The standby** saves the 3 s of the lease when the holder's port refuses it. A lost machine still costs those.
  Its manifests, and the headers that captures resend, were not measured apart.
- **Pipelining** acts only when a version outlasts the interval. In the two runs at 85%, versions began every 442 ms
  without it and took 356 ms. With it they began every 279 ms and took 283 ms.
- **Longer batches above 40 shards** hold all captures to about 200 segments a second. At 387 shards that adds
  0.9 s of mean lag, and by arithmetic leaves about a quarter of the 193,000 writes. It was not measured.

`benchmarks/pipeline.py shape 100-views --workers 2 --seconds 20`, where lag ends when the last view has a position:

| Code | Load average | Lag p50, maximum (s) | CPU-seconds of workers, gateway, coordinator |
|---|---|---|---|
| Before | 5 | 10.2, 12.3 | 59, 48, 8 |
| Before, with the segment store | 40 | 17.4, 20.4 | 56, 25, 7 |
| Turns, single ranges and shared reads | 60 | 3.1, 6.1 | 23, 21, 9 |
| Also bundles and pipelining | 150 | 5.2, 7.8 | 13, 11, 7 |
| The same | 46 | 3.7, 13.8 | 29, 35, 22 |
| The same | 29 | 7.9, 15.3 | 29, 39, 24 |
| The gateway applies one view at a time | 16 | 1.58, 2.2 | 34, 27, 26 |
| A single range writes its own share | 15 | 1.47, 3.1 | 40, 27, 17 |
| The same | 15 | 1.42, 2.4 | 42, 28, 18 |

Turns, single ranges and shared reads were not measured apart. Before them, segment reads were a quarter of a worker's
samples, and grew with the lag that they caused. I blamed the remaining lag on the host, but it rose as the host got
quieter: faster workers made more versions, and the gateway's hundred threads fought over the GIL. The workers' compute lock cured
that. The coordinator was then the busiest process, and bundling a single share had only moved a write to it.

With 1,000 views on etcd, the coordinator first stalled until nodes disconnected: half of its time went to each view's scan
of all others. An index by name, and a limit of 500 passes a second, let it publish all of them in 154 s. Planning them took 212 s.

## Not built

| Option | Why not |
|---|---|
| Segments bundled and registered by the coordinator | It would win back those 0.9 s. But capture's durability would depend on the coordinator, and segments would need shared garbage collection |
| Segments pushed from capture | It doubles billed egress where capture runs beside its source |
| Deltas pushed to standbys and query nodes | It saves two reads, but moves parallel work to the coordinator's one core |
| Views that share mirrors, steps and commits | The real cure for many views, and a change to the engine and to the stored format |
| Nodes connected to the standby in advance | It saves a handshake, and doubles the connections |

## On separate machines

Each row is one run with 340 workers and 170 query nodes on 85 one-core machines. Every sample was exact.

| Code | Shards | Steps | Until the commit | Until served | Lag p50 |
|---|---|---|---|---|---|
| 0.1.0 | 387 | | 3.4 s | | 10.2 s |
| The changes above, relayed rows, inlined dimensions | 71 | 1.0 to 1.5 s | 1.68 s | 0.4 to 0.9 s more | 3.9 s |
| Also forwarded steps, fewer standby syncs, idle connections closed, rarer garbage collections | 403 | 0.75 s | 0.91 s | 0.27 s more | Lost (many-machine-test-bed.md) |

The changes of one row were not measured apart. Six processes on a core need about 0.4 s of CPU for a version, which is
this layout's floor for the present code.

- **Relayed rows.** An exchange among 340 ranges had 12,000 messages, most nearly empty. Through one range of each group it has 1,000.
- **Inlined dimensions.** All 510 readers fetched a few changed tiers from one object, and so from one bucket's core.
- **Forwarded steps.** I expected the workers to be the limit. But the coordinator's host was 91% busy while its process
  used 32%, presumably with packets in the tunnel, and an almost empty step took 0.6 s. It now sends 18 requests instead of 340, and the
  relays write the bundles. A retry goes directly, because a relay that is cut off would blame its members one by one.
- **Batches by volume.** A fifth of the rehearsal's writes allows 160 segments a second, and a p99 of 2 s in `throughput`
  needs about 300. So a batch ends at 500 changes, within 0.6 to 1.25 times the earlier duration. With 400 quiet shards
  that is 2.5 s, so a p99 of 3 s is out of reach there until segments are bundled.

In `throughput`, a version takes 0.31 s of steps, 0.07 s to commit and 0.11 s to be served. Half a batch and half a
cycle add about 0.4 s, and the measured median is 1.0 to 1.1 s, against the floor of 0.3 s above.

| `throughput` | Versions after the worker's loss | At the coordinator's loss |
|---|---|---|
| First run, from the coordinators' logs | 1.0 to 2.3 s for all of 19 s | About 9 s |
| Standbys at a low priority on a single core, and faster first polls of the lease | 1.3 to 2.4 s for 8 s, then about 1.1 s | 5.7 s |

The standbys' loads were thus only a part of it. The rest is probably the worker that runs two ranges, and was not profiled.

**Throughput per worker** at 64 workers is 59% of that at 4, and was 52%. That is no gain: it fell from 100,000 to 86,000
changes/s, and three sets of 4 machines gave 123,000, 140,000 and 174,000 at the same time, against 194,000 before. Layers
are now spread evenly over 16 buckets instead of by hash over 12, with no visible effect. Equal ranges wait for the slowest
of 64 machines. Ranges sized by each worker's speed would address that, and are not built.

**100 views** on 4 pinned cores of an idle machine had median lags of 0.96, 1.05 and 1.01 s.
