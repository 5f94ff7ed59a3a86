# What the first fixes of release 0.5.0 cost

The fixes added requests to capture, a budget to the planning of versions, and a measured memory budget to the gateway. The question was whether the steady state pays for them.

```sh
crossfeed benchmark --orders 3000000 --shipments 900000 --duration 25 --fanout-interval 12 --samples 1 --pipeline-cpus 0-7 --seed 61
```

Release 0.4.0 and commit 3609591d ran alternately on a fresh machine with 32 AMD EPYC cores, after one untimed run each. Every run's sampled version was exact, and no query failed.
The machine's host was busy: its cores waited for 8 to 195 CPU-seconds a run.

| | 0.4.0, three runs | 3609591d, three runs |
|---|---|---|
| Waiting for the host, CPU-seconds | 8, 195, 97 | 79, 141, 181 |
| Order changes a second that PostgreSQL took | 40,501, 34,613, 40,405 | 40,380, 40,161, 32,926 |
| Maximum lag of orders, s | 0.73, 1.47, 0.79 | 0.94, 0.69, 1.27 |
| Maximum lag of any source, s | 0.85, 1.98, 0.97 | 1.06, 1.03, 1.71 |
| CPU-seconds under load: capture | 5.0, 5.7, 5.1 | 5.1, 5.6, 5.9 |
| Coordinator | 2.2, 2.9, 2.3 | 2.3, 2.6, 3.1 |
| Workers | 11.6, 14.1, 12.6 | 12.2, 13.7, 14.4 |
| Gateway | 8.7, 10.7, 9.4 | 9.4, 10.3, 11.5 |
| The gateway's peak memory, MB | 1,933, 2,012, 1,976 | 1,515, 1,573, 1,601 |
| Egress of PostgreSQL for each change, bytes | 253 | 252 to 253 |
| Egress of Valkey for each change, bytes | 106, 115, 106 | 118, 119, 132 |

Lag and CPU time follow the host's load in both, so these runs show no cost, and cannot exclude one of about a tenth. The gateway needs a fifth less memory. Valkey's egress rose by about
250 bytes a second, which fits the new connection to its URL every 5 s.

Not measured here: sources with standbys or replicas, analysts, and backlogs. Those costs are in each bug's entry.
