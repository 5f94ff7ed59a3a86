# The test bed for many machines

## Problem

One load generator and one oracle cannot create or check 2 billion orders, and every minute of set-up is paid
for on every machine.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who generates rows | Each shard, for the keys of its residue class. No row moves between shards | A central loader, whose time grows with the data |
| Where the join is checked | On each shard of orders. A shipment refers only to orders of matching shards, so each fetches from few others | An all-to-all shuffle of the records: 40,000 transfers for one sample |
| How hosts are driven | Each reads three start times from the director, and its outages from the scenario | Commands from the director, which need a remote execution service |
| How lag is computed | Each shard turns the observed positions into a histogram | Sending every commit to the director |

The director now [gathers the commits](scenario-runner.md) after all.

Loading costs 14 µs of CPU an order and 66 µs a shipment, store included. 200M orders on 28 one-core machines took
95 s, and checking one of their versions about 15 s.

## The run on 1,000 machines

There was time for one run, so I rehearsed twice: all processes with little data on 220 machines, and then a
fiftieth of the hosts with their full data and rates.

| Phase | Slice of 23 machines, three runs | 1,000 machines |
|---|---|---|
| Starting the machines, and copying the bundle | 2.5 minutes | 15 minutes |
| Loading the sources | 149 to 219 s | 153 s, with a third fewer shipments a host |
| Planning | 12 s | 50 s, for 456 shards |
| Joining the chunks | 77 to 83 s | 290 s, with a sixth more rows a worker |
| A version under load | 0.2 s | 0.9 s |
| Checking a version | 11 to 15 s | 24 s |

The slice found that the oracle ran out of memory at 10M orders a host: DuckDB built its hash table from the orders.
With that optimizer off, the join took 350 MB and 5 s instead of 2 GB and 13 s. A memory limit of 1 GB alone made it
fail. I also made backfill steps take chunks from the shards in turn, since a shard's chunks are in one bucket. That
was by reasoning, and its gain is not measured.

The slice did not predict the backfill. A step of 420,000 orders a worker took about 3.5 s on 7 workers, and 8 s on
300, with two hops and the slowest of 300 machines. The coordinator then spent 3 s between steps, probably reading
chunk headers. Scheduling the next step during the current one would save up to a quarter, and is not built.

So the run overran, and had to end 45 s after its load. Every last commit had been served, but the director had not
printed its report, which then waited for the usage of all 1,000 hosts. I do not know which request was slow. A second
process that I started to check a version early used the same hosts, and may have added to the delay. It gave the one
exact sample. The lags of single commits were lost, and only the progress lines remain. The director now prints the
lags first, and names each phase. Half the rows, or a shorter load, would have given a complete report.

Losing 15 of 300 workers stopped commits for 15 s, where 5 s is normal. That is near the silence timeout of 10 s, but
I did not find the cause. That code had no limit on concurrent loads yet (control-plane.md).

## Wrong guesses

- MongoDB with a cache of half its data fell 46 s behind the schedule at 1,250 changes/s on one core. With a cache
  that held the data, 1,100 changes/s took half a core.
- Pausing the coordinator looked like a cheap way to build a backlog, and so to measure capacity. It measured
  recovery instead (control-plane.md). A long version interval gives large versions without a fault.

## Two lost reports

The first runs of `1000-machines-rehearsal` and `throughput` with relays were exact, but I released the machines without
checking that the director's output had been copied. Only the nodes' logs remained. `throughput` ran again. The second
rehearsal failed in its set-up: I had chained it after `throughput`, so the four hosts that only it uses started five
minutes before the director, and timed out. Print a report before releasing anything, and start each scenario apart.

## Figures of release 0.1.0

These runs used the `version_interval_seconds` shown, and `silence_timeout_seconds = 10` where that is 5. The scenario
files have changed since. From `analysts`, 2 billion rows and 300 analysts were estimated to need 1,200 query cores.

| Scenario | `50-machines` | `throughput` | `analysts` | `1000-machines-rehearsal` |
|---|---|---|---|---|
| Machines | 50 | 216 | 220 | 220 |
| Orders, shipments | 30M, 9M | 40M, 12M | 200M, 20M | 20M, 6M |
| Changes/s, for | 49,000, 120 s | 400,000, 120 s | 40,000, 170 s | 40,000, 90 s |
| Source shards, workers, query nodes | 23, 10, 10 | 129, 24, 16 | 45, 40, 120 | 403, 340, 170 |
| `version_interval_seconds` | 1 | 1 | 1 | 5 |
| Lag p50, p99, maximum (s) | 1.5, 2.5, 3.2 | 1.8, 8.0, 10.1 | 1.8, 2.8, 3.5 | 7.6, 12.0, 14.0 |
| Killed | A worker | A worker, then the coordinator | | 17 workers |
| Fan-out, and its lag | 3M rows, 1.9 s | 3M rows, 1.5 s | All rates, 2.4 s | 3M rows, 9.7 s |
| Cores used by capture, workers, coordinator | 0.9, 0.8, 0.1 | 4.3, 2.8, 0.2 | 1.3, 3.0, 0.2 | 8.3, 10.2, 0.2 |
| Cores used by query nodes, gateways | 2.7, 0.4 | 2.1, 0.2 | 57, 1.4 | 4.1, 0.6 |
| Backfill | 68 s | 75 s | 202 s | 63 s |
| Read from the sources: backfill, log (GB) | 2.0, 1.2 | 2.6, 11.1 | 13.7, 1.6 | 1.3, 0.9 |
| Object writes, reads a second | 70, 91 | 305, 259 | 177, 443 | 305, 421 |
| etcd requests a second | 93 | 242 | 176 | 217 |
| Most connections of a coordinator, a worker | 55, 30 | 227, 75 | 232, 40 | 961, 169 |

- **`throughput`** gives capture, workers, compactors and coordinators 58 cores. The p99 lag of every 10 s was
  at most 3.0 s, the worker's loss included, except for the commits around the coordinator's loss.
- **`analysts`** has 300 connections that each query every 15 s on average. 2,705 queries took 0.49 s at the
  median and 1.14 s at p95, but 4.1 s at p95 in their first 15 s. They raised the p99 lag from 2.4 s to at most
  3.0 s.

### 1,000 machines

The scenario `1000-machines` has 456 source shards, 300 workers, 150 query nodes and 60 buckets. It runs 400,000
changes/s and ten analysts for 240 s, with `version_interval_seconds = 5`. A tier change of 3M rows is scheduled
every 90 s, and 15 workers are killed at 90 s.

| Figure | Result |
|---|---|
| Backfill of 2 billion orders and 600 million shipments | 344 s, including 50 s of planning |
| A version under load | 1.85M changes, in 0.7 to 1.5 s. Capture drops changes to unused fields of shipments |
| Lag in `crossfeed.positions`, read every 5 s | Median 10.2 s, and 21.4 s at most, after the workers' loss. Otherwise 13.7 s at most |
| Version sampled at 190 s | 2,060,869,717 rows, equal to the from-scratch join by count and checksum |

The machines were released before the run's report was complete. So **this lag is the pipeline's own figure**, not
one measured from each commit. With the gaps between readings, it bounds the maximum at 33 s. Only that one
version was checked, and there are no figures for single fan-outs, queries or resource use.

### Throughput per worker

The scenarios `4-workers`, `16-workers` and `64-workers` give each worker the same data, and about 63,000 changes
in a version. The rate is over four such versions, from the start of each until its commit, so it leaves out the
standbys' work. The CPU time covers the whole run, with standbys and idle time.

| Workers | Changes/s | Per worker | Relative to 4 workers | Changes per worker CPU-second |
|---|---|---|---|---|
| 4 | 775,000 | 194,000 | 100% | 340,000 |
| 16 | 1,915,000 | 120,000 | 62% | 250,000 |
| 64 | 6,415,000 | 100,000 | 52% | 190,000 |

This misses the goal of 70%. A version waits for its slowest worker, and above 12 workers rows cross the network twice.

## Figures from before reader processes

The manual had these until [the run on 500 machines](1000-machines.md) replaced them.

| Scenario | `throughput` | `serving-shard` | `1000-machines-rehearsal` |
|---|---|---|---|
| Machines | 216 | 141 | 220 |
| Orders, shipments | 40M, 12M | 500M, 90M | 20M, 6M |
| Changes/s, for | 400,000, 120 s | 50,000, 200 s | 40,000, 90 s |
| Source shards, workers, query nodes | 129, 24, 16 | 83, 48, 3 | 403, 340, 170 |
| A version, from its start until its commit | 0.33 s | 0.22 s | 0.91 s |
| Lag of orders p50, p99; maximum of any source (s) | 1.3, 4.6; 6.2 | 2.3, 5.0; 6.8 | Not measured |
| Killed | A worker, then the coordinator | A query node | 17 workers |
| Lag of a tier change of 3M rows | 0.8 s | 2.2 to 2.3 s | Not measured |
| Cores used by capture, workers, coordinator | 5.4, 4.8, 0.3 | 3.4, 6.7, 0.4 | |
| Cores used by query nodes, gateways | 1.3, 0.3 | 10.6, 1.4 | |
| Backfill | 50 s | 350 s | |
| Read from the sources: backfill, log (GB) | 3.0, 11.1 | 36.0, 2.1 | |
| Object writes, reads a second | 670, 580 | 440, 880 | |
| etcd requests a second | 400 | 300 | |

- **`throughput`** gives capture, workers, compactors and coordinators 58 cores. Before the losses, the p99 lag was
  1.6 to 2.0 s in six periods of 10 s, and 3.1 s in the seventh. The maximum was 6.2 s at the worker's loss, and 5.7 s at
  the coordinator's. The goals are 2 s and 6 s. With one worker running two ranges, the median stayed above 2 s.
- **`serving-shard`** has three replicas of 8 cores and 32 GB, and 300 analysts who send 20 queries a second of the fair
  mix. **That overloads them**: they answered 16 a second, with a median latency of 15 s and a p95 of 54 s, against a
  goal of 1 s. No query failed, and all 15 sampled answers were right. A replica used up to 30 GB of memory. Its first
  checkpoint took 20 GB and about two minutes. The killed replica had not completed one, so it began a full load.
- In **`1000-machines-rehearsal`**, query nodes serve a version 0.27 s after its commit. With batches of 2.5 s, the
  coordinator's log implies a median lag a little over 3 s, and about 8 s at the loss. The goals are 3 s and 10 s.

### The extrapolated sizing

For 2 billion orders, 600 million shipments, 1 million customers, and 40,000 order and 10,000 shipment changes a second,
with `version_interval_seconds = 1`. **The last two columns are extrapolated**, in proportion to rows or changes. Prices
are assumptions: $35 a month for a core with 4 GB, $0.08 a GB-month of disk and $0.023 of objects, $5 a million writes
and $0.40 a million reads, and $0.09 a GB of egress.

| Part | Measured | Extrapolated | $ a month |
|---|---|---|---|
| Workers | 60 B of files a source row and copy. 13 µs a change | 310 GB of files. 48 cores cache half of them, with 20 GB of disk each | 1,760 |
| Query nodes | 30 GB of memory and 20 GB of disk for 500M rows | 96 cores in three replicas, with 0.5 TB of disk | 3,400 |
| Gateways, coordinators, capture, compactors, etcd | 7.0 cores used | 8 + 2 + 8 + 4 + 3 cores | 880 |
| Objects | At most 45 B a source row | 240 GB, with room for compaction | 6 |
| Object requests | A write per worker and shard in a version, and 11 reads per worker | 55 writes and 530 reads a second | 1,280 |
| Egress, capture away from the sources | 254 B an order change and 22 B a shipment change. Backfill: 67 B and 13 B a row | 27 TB a month at the peak rate, and 140 GB once | 2,450 |
| **Total** | | 169 cores | **9,800** |

This layout holds the rows, but **is too small for 300 analysts**: one of its four shards answered 16 of their 20 queries
a second. Each further replica takes 32 cores. Capture beside the sources lowers egress, because it
[forwards](../../../docs/reference/sources/postgres.md) only the used columns, compressed. Measured writes are twice those of Amazon S3,
because MinIO needs a second write to make the first durable.
