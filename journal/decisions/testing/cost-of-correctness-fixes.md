# What the correctness fixes cost

Commit a9b450c against afdb2f6, in three alternating runs each, on an otherwise idle machine with 32 AMD EPYC cores:

```sh
crossfeed benchmark --orders 3000000 --shipments 900000 --order-rate 30000 --shipment-rate 2000 --duration 45 \
    --fanout-interval 20 --samples 2 --analysts 100 --mix fair --seed 71
```

Each cell has the three runs in order. The first run of afdb2f6 was disturbed by the host, whose wait for CPUs was seven times the others'.
Every sampled version was exact.

| | afdb2f6 | a9b450c |
|---|---|---|
| Lag of orders, p50 (s) | 0.38, 0.35, 0.34 | 0.36, 0.37, 0.36 |
| Lag of orders, p99 (s) | 1.25, 0.74, 0.67 | 0.89, 1.06, 0.90 |
| Changes per CPU-second, without serving | 39,051, 45,298, 45,842 | 42,760, 42,224, 41,464 |
| Capture's CPU-seconds under load | 8.6, 7.3, 7.3 | 8.0, 8.1, 8.1 |
| The gateway's CPU-seconds under load | 36.7, 29.7, 27.9 | 30.6, 30.7, 31.8 |
| Bytes from PostgreSQL per change | 253.1, 253.2, 253.2 | 253.2, 253.2, 253.1 |
| Most queries of PostgreSQL in a second | 84, 97, 99 | 107, 106, 107 |

The medians lie inside the old ranges. Against the two undisturbed runs, the fixes cost about 8% of CPU and 0.2 s at p99, and no egress.
The cost was not split by fix. Each bug's own file has the costs that this workload does not exercise.

## Commit 6882672

The same method, with `--seed 72`. Every run passed its checks.

| | afdb2f6 | 6882672 |
|---|---|---|
| Lag of orders, p50 (s) | 0.39, 0.36, 0.38 | 0.37, 0.36, 0.37 |
| Lag of orders, p99 (s) | 1.64, 1.12, 1.78 | 1.55, 1.12, 1.82 |
| Changes per CPU-second, without serving | 38,464, 42,140, 38,835 | 41,680, 43,439, 39,696 |
| Capture's CPU-seconds under load | 8.5, 8.0, 8.6 | 8.3, 7.9, 8.5 |
| The gateway's CPU-seconds under load | 37.2, 31.0, 34.0 | 32.1, 30.9, 33.2 |
| Analysts' queries, p99 (s) | 0.66, 0.53, 0.83 | 0.84, 0.69, 0.77 |
| Bytes from PostgreSQL per change | 253.0, 253.1, 253.0 | 253.1, 253.1, 253.0 |
| Most queries of PostgreSQL in a second | 75, 101, 97 | 113, 113, 114 |

Only the queries of PostgreSQL differ by more than the runs do, so the 8% above did not repeat.

## Commit 96757c8

The same method and seed. Every run passed its checks.

| | afdb2f6 | 96757c8 |
|---|---|---|
| Lag of orders, p50 (s) | 0.37, 0.35, 0.35 | 0.37, 0.38, 0.36 |
| Lag of orders, p99 (s) | 1.41, 1.19, 0.91 | 1.25, 1.41, 1.32 |
| Changes per CPU-second, without serving | 41,277, 42,635, 44,369 | 41,489, 40,641, 41,632 |
| Capture's CPU-seconds under load | 8.0, 8.0, 7.6 | 8.4, 8.5, 8.2 |
| The gateway's CPU-seconds under load | 35.2, 30.8, 29.4 | 32.7, 33.1, 32.1 |
| Analysts' queries, p99 (s) | 0.57, 0.57, 0.43 | 0.68, 0.64, 0.66 |
| Bytes from PostgreSQL per change | 253.0, 253.1, 253.1 | 253.1, 253.1, 253.1 |
| Most queries of PostgreSQL in a second | 86, 95, 88 | 116, 114, 108 |

Capture's CPU time (5%), the analysts' p99 (0.1 s) and the queries of PostgreSQL are above the old range in every run.

## Commit 762221f

The fixes that make a view wait for standbys and replicas, share the query budget, and record the metadata's history, against 6cd452d. The same method, with `--seed 73`. Every run passed its checks.
The host was busy: the first row has the seconds for which each run's CPUs waited for it.

| | 6cd452d | 762221f |
|---|---|---|
| Wait for the host (s) | 90, 0.2, 0.2 | 17, 1.8, 297 |
| Lag of orders, p50 (s) | 0.45, 0.35, 0.36 | 0.39, 0.38, 1.03 |
| Lag of orders, p99 (s) | 3.45, 0.85, 0.76 | 1.25, 1.10, 8.72 |
| Changes per CPU-second, without serving | 34,985, 46,375, 45,431 | 38,364, 39,686, 30,561 |
| The coordinator's CPU-seconds under load | 3.9, 2.9, 3.1 | 4.1, 3.9, 5.4 |
| The workers' CPU-seconds under load | 25.2, 18.9, 19.2 | 22.3, 21.8, 28.3 |
| Bytes from PostgreSQL per change | 252.8, 253.3, 253.3 | 253.2, 253.2, 252.5 |

No run of the new commit was undisturbed, so these runs cannot separate its cost from the host's.

## Commit 174d5df

The same comparison with `--seed 74`, after the testers' fixes, on an idle host. Every run passed its checks.

| | 6cd452d | 174d5df |
|---|---|---|
| Lag of orders, p50 (s) | 0.36, 0.36, 0.38 | 0.36, 0.37, 0.38 |
| Lag of orders, p99 (s) | 0.84, 1.11, 0.86 | 0.72, 0.94, 1.02 |
| Changes per CPU-second, without serving | 43,202, 40,705, 38,872 | 40,981, 40,636, 39,539 |
| The coordinator's CPU-seconds under load | 3.1, 3.4, 3.4 | 4.0, 4.0, 4.0 |
| Capture's CPU-seconds under load | 7.9, 8.4, 8.7 | 8.5, 8.6, 8.8 |
| Analysts' queries, p99 (s) | 0.38, 0.65, 0.42 | 0.37, 0.30, 0.59 |
| Bytes from PostgreSQL per change | 253.1, 253.1, 253.0 | 253.1, 253.0, 253.1 |

Only the coordinator is outside the old range, by 0.015 cores. It now writes the history record and the clock, but that was not measured apart. This workload has no standby and no replica.
