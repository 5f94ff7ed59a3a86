# The brief at full size, on release 0.4.0

## Question

The last run (commit 7397e999) broke the 60 s promise, and three of its causes had been changed but not measured. Does the unchanged scenario `full-size` now keep 60 s and its memory limit? If not, which bugs show there, and where does the time go? One machine holds a twentieth of the rows and shows no tail across hosts.

**No.** The lag reached 79 s, 35% of the analysts' queries were refused, and query nodes used up to 25 GiB under a `memory_limit` of 17 GB. The last version was exact. **No answer was checked**, because the sampler's transaction never got through the overload, so the run's verdict is FAILED.

## Method

One run: 2 billion orders, 600 million shipments, 50,000 changes/s for 760 s, on 173 virtual machines with 583 cores. It took 35 minutes and 346 core-hours. Kernels were compiled beforehand for x86-64-v3. Nothing was changed during the run, but two query nodes were profiled for 20 and 15 s.

So that no machine needed swap, MongoDB's hosts had 3 cores instead of 2, and query nodes 7 cores for their 28 GB, pinned to 4. Gateways had 6. Traffic passes through tunnels on the same cores, and speeds differ by up to a factor of 2. **The hosts were noisy:** in single samples the hypervisor took up to 39% of a worker host's time and 44% of a bucket's. Real clouds do that too, so it is part of the test.

## The table

*Sending* includes the tunnels and the time that the hypervisor took. The limits are counted as in [the earlier table](where-the-time-goes.md).

| Phase | Took | Limit | Half, 90%, all finished | Computing, sending, disk, waiting | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| **Backfill** | **375 s** | **89 s**: the workers' 11,443 CPU-seconds on 128 cores | | | | |
| Planning | 32 s | 1 s | One coordinator | | Not measured | |
| Scans | 79 s | 45 s: MongoDB's CPU time on 120 cores | 77, 94, 111 s from the start | Over the backfill: 8 to 16%, 11%, 0%, 72 to 79% | The server: 2.4 of a chunk's 3.1 s | Not measured |
| Joining, 79 steps | Until second 351 | 89 s | A step: 1.50, 1.85, 2.34 s | 24%, 17%, 0%, 59% | Other workers: 0.94 of 1.66 s | A slower machine: 1.35 s of CPU against 0.89. None was last in over 8% |
| Loading query nodes | 23 s more | 0 | 364, 374, 374 s | 10%, 8%, 0%, 82% | The join | Not measured |
| **A change, with analysts** | **Typical 2.5 s, slowest 1% 31 s.** Over the whole run 71 s, and 79 s at most | **0.07 s** | | | | |
| Storing capture's batch | 0.07 s, slowest 1% 0.34 s | 0.02 s | | Buckets: 22%, 23%, 4%, 51%; the busiest 91% | 1,330 writes and 1,330 reads a second, nearly all tiny | |
| The step, of 25,000 changes | 0.36 s, slowest 1% 4.6 s | 0.025 s | 0.40, 0.45, 0.57 s | 6%, 13%, 1%, **79%** | Other workers: 0.44 of 0.52 s. CPU is 0.046 s | A slower machine: one worker was last in 21% |
| The commit | 0.18 s, slowest 1% 0.66 s | 0.005 s | One coordinator | 17%, 19%, 0%, 63% of its host | Its process uses 0.13 s of CPU meanwhile | |
| Query nodes apply it | 0.16 s, slowest 1% 0.81 s | 0.02 s | 0.22, 0.34, 0.45 s | | Object reads: 0.11 of 0.17 s | One node was last in 45% |
| **A query of the fair mix, 20 a second** | **35% refused.** The others from sending: typical 1.0 s, slowest 1% 32 s | **0.02 s** | | About 37 of the 56 usable cores computed | A slot. In one node's profile, 58% of the samples were the scan kernel | The 4% that took over 10 s held 45% of the time: distinct counts and medians of customers by group, up to 126 s |
| **The second mix, 500 a second** | **18 a second answered**, in 1.5 s and 21 s. 57,000 were refused, and the rest never sent | | | About 65 of 84 cores, which includes eight loads. Gateways: 34%, 34%, 0%, 32% | A slot. The kernel was 37% of one node's samples | |
| Loading a query node, 286M rows | 198 to 321 s | 77 s: its 307 CPU-seconds on 4 cores | | | It used about 1.5 cores | |

The previous run had a settled lag of 1.5 s, and answered the analysts in 0.16 s and 5.4 s with no refusal until a node was lost. It answered 85 a second of the second mix.

## What went wrong

Times are seconds of the load.

1. **When the late source caught up, everything stopped for 79 s.** MongoDB's backlog went into the same versions as the new orders: 4.2M changes in one, then 1.6M. That second version needed 8 s, but was abandoned four times in 56 s, each time for another worker that was judged slow. Each retry started again from nothing, at the same size. Some standbys then took 40 to 70 s to follow, with 2 to 7 s of CPU.
2. **The same spiral gave 39 s between seconds 20 and 100, with no fault.** Versions were abandoned four times, and the next ones were larger: up to 1.1M changes. Query nodes were uploading their rows meanwhile. The whole run had 36 demotions of 22 workers, and 18 retries, of which one was for the killed worker.
3. **One slow bucket of 30 made nodes offer their leases:** the coordinator 95 times in 20 minutes, and captures 256 times. There were no standbys to take them.
4. **Heavy queries starved cheap ones.** 22 to 31% were refused before any query node was lost, and 47% while one was away. So were 24% of the lookups by key.
5. **Memory passed its limit by half.** All 13 nodes that ran throughout peaked at 22.5 to 25.2 GiB of anonymous and shared memory. One had 11.7 GiB of shared memory, 3.5 GiB in the writer, and about 2 GiB in each of four readers. The gateways, which hold no rows, reached 5.7 and 6.5 GiB.
6. **A restarted query node was given another shard** than the one whose rows it had saved, since new nodes joined at that moment. It needed 279 s. No new node fetched a replica's saved rows, seven minutes after the start. One upload had failed.

The loss of one worker cost at most 5.3 s of lag, and caused no resize. Those two fixes of the last run hold.

