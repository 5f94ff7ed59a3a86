# After `removeShard`, each commit took 10 s to appear

A tester of the connectors saw it once. It repeats on MongoDB 8.3: three inserts took 11.3, 9.7 and 10.1 s. The open stream keeps its cursor on the removed shard,
but `appendOplogNote` no longer reaches that shard, so the stream advances only with its periodic no-ops.

The heartbeat's reply names the shards. One that is missing from it is now a log gap. The names are in the resume token too, for the other lead: a shard that is
removed during an outage takes its events with it. MongoDB 8.3 refuses that resume itself. No build of 8.2 was at hand, so there the stored names are the only known
check, and they miss a shard that is both added and removed within one outage.

Cost: a repair by checksums for each removal. Reopening the stream after the removal would avoid that, but was not worth more code for so rare an event.
Test: `test_removal_of_a_shard_is_a_gap`.
