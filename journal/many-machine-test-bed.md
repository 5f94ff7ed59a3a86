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
