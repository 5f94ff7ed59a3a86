# Twenty layered views on 1,000 machines

## Question

One machine holds a few dozen workers and source shards, and gives each process a fraction of a core, so it shows neither the tail across hosts nor the coordinator's work for 406 shards.
Do 20 layered views in one group follow 400,000 changes/s within 3 s on 1,000 machines, and within 10 s when 5% of the workers are lost?

A cluster of over 500 machines was not available, so the question was put to 500, with the same sources, load, views and query nodes.

**Not within 3 s.** The lag was 3.4 s at the median and 7.7 s at p99. It never passed 10 s, and everything that was checked was exact. [Scaling](../../../docs/scaling.md#twenty-views-on-500-machines) has the figures.

## What the rehearsals found

They ran the scenario with 1M orders and 20 to 34 workers, on one machine that had no idle core. So only counts and CPU time mean much.

| Find | Change | Gain by itself |
|---|---|---|
| A query node read a commit's manifest and objects once for each view. Only gateways shared them | `CommitReads`, which both now use | Object reads of the whole cluster for a version: 466 to 158. A view's wait for them: 0.16 to 0.03 s |
| The limit on ranges counted 20 views √20 times, which would have kept 400 ranges. A range's step took 0.15 to 0.29 s of CPU for 20 views and 0.03 s for one, and a manifest node had 5 kB for each range | Views do not count | 53 ranges. The larger count was not run |
| The first backfill began on one range for each worker, and was resized only after `shrink_delay_seconds` | The limit applies after 5 s if no worker is missing | No resize during the backfill |
| Losing 5% of the workers would have resized all ranges where they exceed the limit | The tenth that is tolerated holds there too | By a test only |
| [One slow bucket](../storage/slow-bucket.md) delayed every version | Hedging | See that entry |

## Method

One run of `500-machines` at commit ad5bb611: 625 cores for 35 minutes, 360 core-hours, of which starting and unpacking took a third. Kernels were compiled beforehand for x86-64-v3, so none used AVX-512.
The data needed 53 ranges, so 24 of the 130 workers were spares, and 400 would have had 294. The lost workers were drawn from all 130.

Two things touched the run. The coordinator and one query node were profiled for 15 s and 8 s. At about second 580, query nodes got swap, since one had 234 MB left of 4 GB.
The slowest writer of orders fell up to 19 s behind its schedule, but all changes were made within the load's time. The Delta Lake proxy refused two requests. Its limit of eight at once is shared by two shards, each with a budget of its own.

## Where the time goes

| A change | Typical | Slowest 1% | What it waits for |
|---|---|---|---|
| Capture's batch | 0.33 s, and 0.115 s to store it | 0.97 s | The bucket and the coordinator's relay. CPU is 0.008 s |
| Waiting for the next version | Half of 1.15 s | | The version before it |
| The step | 0.77 s | 1.75 s | Other workers: 0.51 s. CPU is 0.26 s, reads 0.07 s and writes 0.04 s |
| The commit | 0.16 s | 0.82 s | The coordinator's process, which uses 0.86 cores |
| Query nodes apply 20 views | 0.35 s for half of them, 0.85 s for all | | Their one core, which also answers queries. The query nodes were 54% busy, and the busiest 74% |

That is about 2.5 s. The rest of the median is not measured: a committed version waits while query nodes apply its predecessor, and is then written as served.

A step has 7,100 changes for each range, which take 0.03 s in a backlog on one fast core. So its CPU time is mostly the fixed cost of 20 views, and two thirds of its duration are rounds of exchange,
each of which waits for the slowest of 53 machines. The coordinator has no single hot spot: status sampling takes 13% of its time, reading frames 10%, etcd 9% and choosing the query nodes' targets 8%.

## What went wrong

1. **Planning took 160 s**, nearly all of it the coordinator's CPU time. Each view checked the prerequisites of every shard again: 8,120 checks. That cause is from reading the code. *Changed:* columns that have passed are not checked again.
2. **The backfill stalled for about a minute.** One bucket was saturated, probably by 170 nodes that read the same dimension. Idle MongoDB captures wrote their record copies to all buckets in turn, with no second bucket, so each soon met that one.
   It then probed all 83 buckets, again and again. *Changed:* a capture's copies are in its own two buckets, and a probe goes only to the buckets that seem to fail. A restore still reads an earlier copy from its old bucket.
3. **Queries slowed from 0.3 s to about 1 s** at the median as the rows doubled. Each goes to all 32 shards, and waits for the slowest.

Neither change has been measured at this size. Neither would lower the lag under load, so the run was not repeated.

## What stands in the way

- The fixed cost of a view in a range's step, and a round of exchange for each layer.
- Query nodes publish each view to their readers by itself, which is a third of their writer's time. A gateway publishes a group at once.
- A large dimension is in one object, and so in one bucket.

## Wrong guesses

- That the coordinator would fall behind 406 shards and 20 views. It was close, but kept up.
- That the workers' loss would give the maximum. The versions stopped for only 3.4 s, and the same lag came later beside a tier change, 20 s after the swap was added.
