# Each process had a query budget of its own

> Superseded in part by [A slow metadata store stopped a capture that has a query budget](query-budget-without-writes-from-capture.md).

Capture, the coordinator's planning, its estimates and each command had a limiter each. An expected failure showed 40 queries in
a second under `max_queries_per_second = 20`.

| Option | Result |
|---|---|
| Lease tokens from the running capture | A command cannot connect to the children of `crossfeed run`, whose secret is random. Planning also precedes every capture |
| A fixed split | Capture loses its share forever, and two commands still exceed the rest |
| One metadata transaction for each query | 2,000 commits a second at the documented example's limit |
| **Members in the metadata store, which divide the rate** | Chosen. `sources/shared_budget.py` has the protocol |

A proxy in front of MongoDB counted the peak of one second under a limit of 10, with an idle capture. One run each, on busy cores:

| Command | Peak before | Peak after | Duration before | Duration after |
|---|---|---|---|---|
| `verify` | 14 | 10 | 3.8 s | 5.1 s |
| `apply` of a new view | 13 | 9 | 4.5 s | 8.6 s |

Two details that my first design lacked. Three members at 6.33 queries a second can send 21 in one second, so shares are rounded
down. And the probes that move a lease away from a slow route would have counted the wait for the budget as slowness, so it is subtracted.

Only a source with a limit pays: two metadata reads a second and a write every 1.5 s for each member. A restarted capture has half
its rate until its predecessor's key expires, after about 4 s. A process that cannot write to the metadata store keeps its last
share, since stopping it would stop views that survive such an outage.
