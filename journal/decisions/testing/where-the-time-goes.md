# Where the time goes at full size

> Superseded in part by [the second run](full-size-run.md).

## Question

The brief had never run whole: 2 billion orders with 300 analysts. One machine cannot hold that, and cannot show a tail across
a hundred workers. For the backfill, a version and a query: how far is each from the hardware's limit, and is the rest
computing, a tail, or waiting?

## Method

One run of the scenario `full-size` at commit 88af0cd0, which precedes reader processes, groups and two-phase commits. It has 2 billion orders in 120 PostgreSQL
shards, 600 million shipments in 120 MongoDB shards, and 50,000 changes/s for 220 s. There are 128 workers on 32 hosts, 8 query nodes of 8 cores with one shard each,
4 gateways on one host, and 32 buckets: 139 virtual machines with 496 cores. Their traffic passes through tunnels on the same cores, the least round trip is 2 ms, and their speeds differ by up to
a factor of 2. The last version equalled the from-scratch join, and all 14 sampled answers were right.

Nodes log a span for each unit of work, with its CPU time and its waits (`model/spans.py`), and hosts sample the kernel's CPU counters every 2 s. The director prints both
(`testbed/deployments/hosts/time_report.py`), and saves them in `timelines.json`, from which the backfill's periods below were cut. *Sending* is CPU time outside any of our
processes: the network stack, the tunnels, and time that the hypervisor took. *Disk* is idle time with a request outstanding. The shares omit the test bed's own 0 to 4%.

## The table

| Phase | Took | Limit | Half, 90%, all finished | Up to the 90%: computing, sending, disk, waiting | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| **Backfill** | **678 s** | **70 s** (a) | | | | |
| 1. Planning | 294 s | 1 s (b) | One coordinator | 1%, 4%, 0%, 95% of all hosts | One lock in the coordinator | [A bug](../../bugs/mongodb/shards-planned-one-by-one.md), now fixed |
| 2. Scanning orders, 30 hosts | 48 s | 25 s (c) | 27, 33, 48 s | 66%, 11%, 0%, 19% | Object writes: 0.5 of a chunk's 1.5 s | A slower machine: 39% outside our processes |
| 3. Scanning shipments, beside 2 | 54 s | 30 s (d) | 36, 44, 54 s | 71%, 6%, 1%, 22% | The server: 4.5 of a chunk's 4.7 s | A slower machine: 24% |
| 4. Joining, 77 steps from the start of 2 | 255 s | 70 s (d), or 8 s (e) | A step: 2.30, 2.48, 2.73 s | 27%, 18%, 0%, 54% | Other workers: 1.43 of a step's 2.32 s. Objects: 0.37 s. Between steps: 28 s in all | Its object write took 0.61 s instead of 0.26. No worker was last in over 6% of the steps |
| 5. Loading the query nodes, beside 4 | 124 s more | 33 s (d) | 5, 77, 124 s after 4 | 11%, 6%, 0%, 83% | Nothing: the load uses 1.1 to 1.7 of 8 cores | A slower machine, of which the hypervisor took 17%, fell further behind with each round |
| **A change, until a query sees it** | **Typical 1.5 s, slowest 1% 2.6 to 3.1 s** | **0.07 s** (f) | | | | |
| 6. In capture's batch | 0.76 s on average, and 0.02 s to store it | 0.02 s | | 6 to 13%, 6%, 1%, 76 to 83% | The timer: 244 shards make a batch 1.53 s long | |
| 7. Until the next version starts | 0.14 s on average | 0 | | | The previous version | |
| 8. The step, of 12,000 changes | 0.24 s, slowest 1% 0.55 s | 0.025 s | 0.19, 0.23, 0.26 s | 14%, 8%, 1%, 77% | Other workers: 0.135 of 0.174 s. The last one starts 0.08 s late | Waiting for others. One worker was last in 17% of the steps |
| 9. The commit | 0.04 s, slowest 1% 0.13 s | 0.005 s | One coordinator | 0.031 of its 0.044 s is CPU | | |
| 10. Query nodes apply it | 0.12 s | 0.02 s | 0.07, 0.11, 0.12 s | 2%, 4%, 0%, 94% | Object reads: 0.020 of 0.037 s | More CPU time for the same work: one node was last in 41% |
| **A query of the fair mix, 20 a second** | **Typical 61 s, slowest 1% 148 s** | **0.02 s** (g) | | Query nodes: 30%, 12%, 0%, 58%. Gateways: 58%, 27%, 0%, 14% | Earlier queries. Only 696 of about 2,000 were answered | Overload |
| 11. A version among those queries | Lag of 10 to 33 s at the median, 48 s at most | 0.07 s | Applying: 0.1, 6.0, 9.8 s | | Queries in the same interpreter | The slower machine of 5 was last in 86% |

Rows 6 to 10 add up to 1.3 s. The rest is the report to the coordinator, its record of the served version, and the reader's poll, which have no spans. The tier change of 3M orders showed after 1.06 s and the
rate card after 1.88 s. Losing a worker did not raise the maximum lag of its 20 s (3.6 s). The sources sent 149 GB for the backfill, and 259 B for each order change.

The limits:

- (a) Phases 2 to 5 can overlap, so the limit is that of the slowest, 4.
- (b) A few round trips to each shard, all at once.
- (c) 390 GB of heap at the 525 MB/s that each host's disk moved.
- (d) The CPU time that the phase's processes used, spread evenly over their cores: 3,571 s on 120, 8,905 s on 128, and 2,100 s on 64. So it is the limit for coordination, given today's kernels.
- (e) Two cache misses of 100 ns for each of 2.6 billion rows and their standby copies, on 128 cores. It ignores the network, whose limit was not measured: workers sent 490 GB, or 188 B a row, at 60 MB/s a host.
- (f) The requests that must follow each other, at their measured medians: a segment's write (20 ms) and read (4), two hops (4), a layer's write (16), the compare-and-swap (5) and the layer's read (20). The join itself needs 0.2 ms.
- (g) A scan of all 2 billion rows at 0.7 ns, the memory bandwidth's limit for the mix's widest aggregate, on 64 cores. Most queries read less.

## What follows

**Only the scans are within twice their limit. Everything else mostly waits**, so coordination must change before any kernel does. In the order of the gap:

1. **Queries (3,000 times the limit).** Each node has one interpreter, so query nodes were idle for 58% of an overload. Reader processes address that. The gateways' host was the busiest, from gathering rows. One query asked for
   over 8 GB of them, and the kernel killed a gateway at 8.7 GB. The scenario had allowed each of the four 28 GB on a host of 16.
2. **Lag (20 times).** Over half is the batch timer, which lengthens with the shards to protect etcd. One capture process must write one object and one transaction for many shards.
   Then the step: each worker spends 36 ms of CPU on about 90 changes, which is 280 µs a change against 2.5 in large batches, and the exchange's rounds put those costs in sequence.
3. **Joining (3.6 times).** The tail is short: 0.25 s of a step, and no one machine. But reading, two hops of exchange, joining and writing follow each other, and each hop waits for the slowest of its group. Steps must overlap,
   so that a worker reads and sends the next while it joins this one.
4. **Loading query nodes.** Following a backfill must use all cores, as a cold load does.
5. **Planning** is fixed. It should now take about 10 s, which has not been measured at this size.

## After reader processes

The full size has not run again. On one idle machine, [a gateway with 16 cores and 100M rows](../../../docs/benchmarks.md#serving) now stands as follows, at commit fda9332f.

| Load | Typical; slowest 1% | Limit | The 16 cores | What stands in the way |
|---|---|---|---|---|
| 100 queries/s | 0.03 s; 0.16 s | About 3 ms of CPU: two thirds of the queries scan 6.5M rows on average, at 0.7 ns | A third busy | A query takes 40 to 50 ms of CPU, 15 times the limit. Which part is Python and which the kernel was not measured |
| 400 offered, 251 to 356 answered | 0.5 to 1.7 s; 3.2 s | | 92% computing | The same. The machine is now busy, so each query must get cheaper |
| 1,600 offered, 152 to 202 answered | 2.9 s; 3.6 s | The peak | 70% computing, 30% waiting | Not found. Throughput falls while cores are idle, which points at admission |
| The first 10 s after a start | Up to 2.2 s; 7.0 s, and a lag of 6.5 s | As when warm | The writer uses 1.2 to 2.1 cores instead of 0.3 | Probably the indexes that the writer builds, and readers that start on demand |

## Wrong guesses

- That the backfill's join would be the longest phase. A regression that no test could see, with three shards, took longer.
- That 22 GB of disk would hold four shards of orders. Each needs 5.8 GB, and the test bed's 4 GB of WAL filled the disks in a first attempt. One shard in four then used a second volume.
- From one worker's log, that a second passes between steps. Across all workers it is 0.37 s. The rest was that worker waiting for the step's last.

The run took 289 core-hours, of which 33 were the failed attempt and 41 the planning bug.
