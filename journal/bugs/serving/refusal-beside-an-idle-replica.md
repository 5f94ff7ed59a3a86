# STALL-5: one replica refused queries while the other was idle

**Found by:** the independent tester of overloads.

**Cause:** a gateway left the preferred replica only at six more of its own fragments, which refusals kept it from reaching, and a refusal failed the query.
Shards also refused independently. One refusal discarded the work of all others, which is the likely reason why the overloaded cluster at full size answered 18 queries a second instead of 85.

**Fix:** a node declines a fragment that cannot start within 0.25 s, and the next replica gets it. If all decline, it waits in the shortest queue.
A query fails only if every shard refuses it. Once one has answered, the others get it as a continuation, which goes first and is not refused. So a shard that has lost a replica is slower, but refuses nothing.

| Option | Outcome |
|---|---|
| Only repeat a refusal on the replica | Not built. Each such query would first wait out the timeout |
| Nodes report their load | Not built. The load differs by class of work, which the gateway does not know, and a report is late |

Two replicas of one core, and queries that are calibrated to need 1.4 cores:

| | Refused | p50; p99 | Cores of each replica |
|---|---|---|---|
| Before | 111 of 239 | 2.9; 4.6 s | 1.00, 0.03 |
| After, beside a test run on the same cores | 5 of 215 | 2.1; 13.2 s | 0.80, 0.98 |
| Final, beside a test run of lower priority | 0 of 178 | 5.8; 10.3 s | 0.99, 0.89 |

**Cost:** a declined fragment has waited 0.25 s and may have been planned. Both replicas may then keep the same result. The throughput of many overloaded shards was not measured.

**Tests:** tests/serving/sharding/test_overload.py.
