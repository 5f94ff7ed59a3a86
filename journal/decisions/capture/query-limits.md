# Query limits and metering

## Problem

Crossfeed's own limiter was the only limit in the test bed, so a request that bypassed it went unnoticed.

## Enforcement

The proxy now frames MongoDB's and HTTP's requests, and refuses them as a managed store does. Reasoning: limits
in the servers themselves would also throttle the load generator, and they have none on keys. The rate is
a sliding window, which is stricter than a token bucket. Requests arrive with jitter, so the budget spaces them
at 95% of `max_queries_per_second`.

It found two faults:

- The `deltalake` library replays a log outside the budget. With a budget of 8 a second, the proxy saw 93 in one
  second, 26 of them concurrent. Under a limit of 8 concurrent requests the replay never succeeded. See
  [delta-feed-reader.md](../warehouses/delta-feed-reader.md).
- The library's requests were not metered either: 4.5 kB counted, of 102 kB.

MongoDB's driver has retries of its own for an overloaded server. They are switched off, for the same reason.

The proxy's log delay held each change stream reply for the whole delay. A stream is pulled, so a delay of 10
minutes allowed 10,000 events per 10 minutes (reasoning). A reply is now held only until its newest event is as
old as the delay.

## Metering

| Connector | Bytes come from | Against the proxy |
|---|---|---|
| MongoDB | The driver's sockets, through its pool class. Its listeners see only decompressed replies | 1.8% less, in a pipeline's run of 95 s |
| Valkey | Its own socket | 1.9% less, in the same run |
| Delta Lake | Bodies, plus 590 B for each response's headers | Within 1% on MinIO |
| ClickHouse | Bodies and headers | Within the test's 5% |

In the pipeline's run, the proxy also counted what the planner read.

## Stores without lookups

Valkey keeps the default profile. Its stream has relative commands, so capture must copy every key to interpret
it, and the server filters nothing. A predicate or a lookup would save no byte from the server.

ClickHouse cannot read as of an earlier poll, so it has no lookups. Its predicate is part of every query, and
so shrinks polls and the stored index as well as chunks. A changed predicate needs no code: the next poll
reports the rows that enter and leave.
