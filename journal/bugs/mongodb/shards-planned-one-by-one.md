# Planning visited MongoDB's shards one by one

With 120 shards, [the full-size run](../../decisions/testing/where-the-time-goes.md) planned its view for 295 s, during which 496 cores were idle.
A server's log showed one visit every 93 s, which is 120 times 0.775 s.

The coordinator asks 32 shards at a time, and waits 0.75 s to join each shard's query budget. But that wait was inside `Client.hello`, a `cached_property`,
and in Python 3.11 all instances of a class share that descriptor's lock. Three passes thus waited 360 times in sequence. No test had more than three shards.

`hello` now takes no lock. `test_shards_are_described_concurrently` needs two clients to be in that request at once. The other `cached_property` uses in
the connectors send no request.
