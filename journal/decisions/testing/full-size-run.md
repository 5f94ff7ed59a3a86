# The whole brief at full size

> Superseded in part by [the writer's load](../serving/writer-load.md).

## Question

[The first run](where-the-time-goes.md) at full size mostly waited, and collapsed under its analysts. Reader processes, maintained results, overlapping backfill steps and the registration of batches through
the coordinator have been measured only on one machine, which holds a twentieth of the rows and shows no tail across hosts. Do they hold with 2 billion orders, 244 shards and 128 workers, through a late source and the
loss of a worker and a query node? And do 92 cores answer 500 queries a second?

**No.** The answers were exact, the backfill took half as long, and the analysts were answered. But every target for lag and latency was missed, and the lag passed the promised 60 s twice.

## Method

One run of the scenario `full-size` at commit 7397e999 (captures and stores at 4ec54f4a, which differs only in serving and fan-outs): 173 virtual machines, 760 s of load, 264 core-hours. The sources' machines started first, and the others
while they loaded. Query nodes had five cores for their 20 GB, and were pinned to four. Gateways were pinned to four of six cores until the second mix. The shares are measured as in [the first run](where-the-time-goes.md#method).
The hypervisor took far more time than in that run: 60% of one bucket's only core during the backfill, and up to 56% of a worker host's in one sample. One worker host's timeline was lost to a torn log line.

Three interventions kept machines alive: MongoDB's cache was lowered to 700 MB, its hosts got 3 GB of swap, and query nodes got 4 GB and later 3 more. The query nodes used up to 3.8 GB of it, from the second mix on, which slowed them.
One query node's process still exited after the load. [Scaling](../../../docs/scaling.md#at-full-size) has the lag and latency by period.

## The table

| Phase | Took | Limit | Half, 90%, all finished | Computing, sending, disk, waiting | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| **Backfill** | **341 s** (678 before) | **69 s** (a) | | | | |
| Planning | 25 s (294) | 1 s | One coordinator | | Kernels that it compiled: 16 s | |
| Scans | 86 s | 53 s (a) | 63, 90, 111 s from the start | Sources over the whole backfill: 8 to 22%, 7%, 0%, 70 to 85% | The server: 2.9 of a chunk's 3.4 s | MongoDB had two cores a host instead of four |
| Joining, 81 steps | 305 s (255) | 69 s | A step: 0.91, 1.22, 1.69 s (2.30, 2.48, 2.73) | 20%, 13%, 0%, 66% | Stalls. A step is 2.5 times as fast, but writes to the starved bucket stalled the chain for up to 45 s at a time | Its object write: 0.25 s instead of 0.03 |
| Loading query nodes | 5 s after the join (124) | 0 | 338, 341, 343 s | 13%, 4%, 0%, 83% | The join | Nothing: they now follow on about three cores |
| **A change, with analysts** | **Typical 2.2 s. Once settled 1.5 s, slowest 1% 3 s** | **0.07 s** | | | | |
| Capture's batch | 0.1 s, and 0.055 s to store it (0.76 and 0.02) | 0.02 s | | Buckets: 23%, 20%, 4%, 53%; the busiest 75% | | |
| The step | 0.22 s, slowest 1% 1.4 s | 0.025 s | 0.235, 0.263, 0.317 s | 5%, 9%, 0%, 85% | Other workers: 0.25 of 0.30 s. CPU is still 0.03 s | Its object write: 0.11 s instead of 0.004. One worker was last in 37% |
| The commit | 0.12 s, slowest 1% 1.1 s (0.04, 0.13) | 0.005 s | One coordinator | 17%, 22%, 0%, 61% of its host | Its process uses 0.11 s of CPU meanwhile, for captures' records too | |
| Query nodes apply it | 0.10 s, slowest 1% 1.0 s | 0.02 s | 0.15, 0.25, 0.43 s | | Object reads: 0.10 of 0.14 s | A slower machine: one node was last in 66% |
| **A query of the fair mix, 20 a second** | **Typical 0.16 s, slowest 1% 5.4 s** (61 and 148) | **0.02 s** | | The 14 query nodes: 40%, 9%, 0%, 51%. So about 30 of their cores computed | | Ranges of all history by customer take 3 to 7 s, and distinct counts of all history up to 23 s |
| **The second mix, 500 a second** | About 85 a second answered, in 1.1 s and 12 s. The others were refused or never sent | | | Query nodes 63%, 11%, 0%, 25%, and the loaded ones saturated. Gateways were a third to two thirds busy | A slot | In one reader's profile, 38% was the scan kernel, and 21% was building results again |

(a) The CPU time that the phase's processes used, spread evenly over their cores: 8,826 s on 128 workers' cores, and 4,262 s of MongoDB on 80. The other limits are those of the first run. Query times in the table count from sending; from the schedule,
the second mix fell up to 220 s behind.

## What went wrong

1. **One slow bucket sets the pace of everything.** Every version writes to and reads from most of the 30 buckets, and has no way around one. The shorter batches made that worse: 1,220 segments a second, each with a barrier, keep one-core buckets half busy.
   The batch timer's 0.66 s were gained, and lost again in the tail of the step, the commit and the apply.
2. **Copies of checkpoints queue at that bucket.** For the first 240 s, query nodes uploaded 77 GB, and the median lag was 2 to 6 s. At second 440, seven new nodes fetched as much with 16 threads each. In a closed loop, all 112 requests end up at the slowest bucket, where a
   worker's write then took up to 15 s. That is inferred from the times at which the stalls began and ended. *Changed:* each bucket gets its share of a transfer's threads, which is one request of each node with 30 buckets.
3. **Losing one worker of 128 resized the cluster.** After `shrink_delay_seconds`, the rule "the busiest worker gains a sixth" held, since one worker had two ranges. All workers loaded 127 new ranges from the same buckets, which took four minutes. Two seconds after they took over,
   seven workers fell silent at once, probably for lack of memory. *Changed:* ranges stay while under a tenth of the workers are missing. The cost is that a backlog then runs at the pace of a worker with two ranges.
4. **A shard with one replica left cannot carry the analysts.** 22% of the queries were refused while one of 14 nodes was away. It needed 46 s after its restart, against a target of 10.
5. **Maintained results do not hold at this size.** A rate card every 140 s and a tier change every 100 s make them scan again, and 15% of new literals over 280M rows on average cost more than the nodes have.
6. **Memory passes its limit.** An overloaded node had 10 GB of shared rows, 3 GB in the writer and 2 GB in each of four readers.

Neither change has been measured at this size. The second does not apply where `min_rows_per_range` limits the ranges to fewer than the workers.

In this run, an error ended the sampling of answers, so only one of the second mix was checked. That weakened the check, and was reverted: a sampler retries its whole set, and a run without one fails.

## What stands in the way

- Writing around a slow bucket needs objects whose bucket is not a function of their name, or a second name. `choose_balanced_name` is the place to start.
- One object for all shards of a capture host would cut the buckets' requests to a third here.
- Sums of `rate` kept by carrier would survive a rate card.
- An empty node took 145 to 225 s: a minute of compiling, one to two of fetching, and up to one of loading, one after the other.

## Wrong guesses

- That the gateways would limit the second mix, as they did in the first run. The bounded gather removed that.
- That the lag under the second mix came from its queries, because both began within a few seconds. The coordinator's log shows steps that waited for the object store.
- That shorter batches were free once etcd was relieved.

## On one idle machine

| Measured | Result | What stands in the way |
|---|---|---|
| [300 analysts on 40M orders](../../../docs/benchmarks.md#serving), at e341a1d0, 1d3daaa8 and a4f937d8, one run each | Query p99: 5.1, 2.4, 1.7 s. Lag p99 of orders: 6.1, 5.1, 4.6 s | The first tier change takes 4.6 to 5.0 s in every run. Not found. Compilation was a wrong guess: with an empty cache, no serving kernel was compiled after the start |
| 100M rows on 16 cores, three runs | 341 to 355 queries/s at most, and 162 to 258 in an overload | At the peak, readers spend 40 ms on a query, 13 times the limit. In an overload the writer's interpreter is saturated (0.93 to 1.07 cores), and readers idle |
| 200 views on 12 workers | The lag rises past 20 s | Workers are busy, and the coordinator uses 0.13 cores. Each view costs each range about 5 ms a step |
| `lag`, an as-of join and a running total at 10M rows | Lag p99: 0.77, 1.23, 0.83 s | |
