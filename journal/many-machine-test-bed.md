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

Loading costs 14 µs of CPU an order and 66 µs a shipment, store included. 200M orders on 28 one-core machines took
95 s, and checking one of their versions about 15 s.

## Wrong guesses

- MongoDB with a cache of half its data fell 46 s behind the schedule at 1,250 changes/s on one core. With a cache
  that held the data, 1,100 changes/s took half a core.
- Pausing the coordinator looked like a cheap way to build a backlog, and so to measure capacity. It measured
  recovery instead (control-plane.md). A long version interval gives large versions without a fault.
