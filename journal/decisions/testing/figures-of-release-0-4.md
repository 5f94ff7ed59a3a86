# Figures of release 0.4.0

The manual's figures predated the last fixes, and those of MySQL were taken beside another load. These runs replace them.
They ran one at a time, on two virtual machines, A and B, with 32 AMD EPYC cores, and with compiled kernels. 0.4.0 is
ce59b419 on A and b8de7f7f on B. *Wait* is the seconds for which the virtual CPUs waited for the host's, summed over a whole
run, including its set-up. Every run was exact.

## Following changes

```sh
crossfeed benchmark --orders 3000000 --shipments 900000 --duration 25 --fanout-interval 12 --samples 1 --pipeline-cpus 0-7 --seed 61 --analysts 0
```

Each commit ran its own test bed. The baseline's default is four analysts, and its generator makes 1% fewer shipment changes.
Rows are in the order of the runs. Lag is that of orders, and times are in seconds.

| Machine | Commit | Wait | Lag p50 | p99 | Fan-outs | Changes per CPU-second, without the gateway | Gateway's CPU | Backfill | Bytes per order change |
|---|---|---|---|---|---|---|---|---|---|
| A | 0.4.0 | 0.1 | 0.33 | 0.59 | 0.20, 0.25 | 66,371 | 8.2 | 9.0 | 253.1 |
| A | 6cd452d | 0.4 | 0.36 | 0.60 | 0.30, 0.38 | 58,392 | 10.9 | 6.8 | 252.9 |
| A | df94038 | 0.4 | 0.39 | 1.27 | 1.00, 1.29 | 50,246 | 26.8 | 9.8 | 252.9 |
| A | 0.4.0 | 0.1 | 0.35 | 0.54 | 0.19, 0.28 | 63,131 | 8.4 | 6.3 | 253.0 |
| A | 6cd452d | 495 | 0.50 | 1.12 | 0.52, 0.55 | 39,752 | 16.1 | 9.5 | 252.2 |
| A | df94038 | 733 | 0.59 | 3.27 | 2.08, 1.73 | 22,982 | 45.7 | 13.9 | 252.3 |
| A | 0.4.0 | 13 | 0.37 | 0.58 | 0.44, 0.38 | 52,275 | 10.3 | 8.8 | 252.8 |
| A | 6cd452d | 0.2 | 0.35 | 0.59 | 0.27, 0.30 | 62,943 | 10.2 | 6.1 | 253.0 |
| A | df94038 | 0.1 | 0.37 | 0.90 | 0.91, 0.86 | 55,056 | 22.4 | 7.7 | 253.1 |
| B | 6cd452d | 0.1 | 0.33 | 0.55 | 0.39, 0.25 | 70,154 | 9.1 | 5.5 | 253.1 |
| B | 0.4.0 | 17 | 0.36 | 0.58 | 0.38, 0.20 | 56,517 | 9.8 | 6.0 | 252.8 |
| B | df94038 | 1.6 | 0.36 | 1.14 | 0.94, 0.69 | 54,393 | 23.2 | 8.7 | 253.0 |
| B | 0.4.0 | 41 | 0.36 | 0.76 | 0.47, 0.34 | 60,888 | 9.4 | 7.6 | 252.7 |
| B | df94038 | 103 | 0.43 | 1.62 | 1.20, 0.76 | 46,703 | 22.4 | 10.5 | 252.4 |
| B | 6cd452d | 1.3 | 0.35 | 0.58 | 0.33, 0.18 | 67,109 | 10.0 | 6.9 | 253.0 |
| B | 0.4.0 | 2.3 | 0.34 | 0.52 | 0.28, 0.37 | 64,284 | 8.8 | 6.9 | 253.0 |

In the two runs with the longest waits, PostgreSQL took only 27,000 and 20,000 changes/s, so the medians below omit them.
The runs on B were added because of those two, until the time ran out.

| Median | 0.4.0 | 6cd452d | df94038 |
|---|---|---|---|
| Lag p50 | 0.355 | 0.35 | 0.38 |
| Lag p99 | 0.58 | 0.585 | 1.2 |
| Changes per CPU-second | 62,000 | 65,000 | 52,300 |

A change costs 5% more CPU than in 6cd452d, where the limit was 10%. In runs with a wait under 3 s it costs 1% more. The
runs of one commit differ by more than either figure, and the worst neighbouring pair differs by 24%. Two differences
are outside that noise, apart from the omitted runs. The coordinator takes 2.1 to 2.7 CPU-seconds against 1.5 to 1.9, and the gateway's peak
memory, with mapped files, is 1.7 to 2.1 GB against 1.0 to 1.1.

## MySQL's backlog

`TMPDIR=/dev/shm python benchmarks/mysql_log.py 1` ran once on each machine, and drains its backlog three times. The waits
were 0.4 s on A and 1.5 s on B. The figures are thousands of changes a second, and the goal for the pipeline is 300.

| Reader | A | B |
|---|---|---|
| Discarding, plaintext | 1,106, 1,181, 1,071 | 1,207, 801, 1,052 |
| Discarding, TLS | 916, 878, 941 | 720, 732, 879 |
| Connector, plaintext | 553, 660, 624 | 638, 499, 508 |
| Connector, TLS | 560, 525, 599 | 489, 464, 427 |
| Pipeline, TLS | 385, 375, 424 | 333, 365, 331 |

Beside another load the pipeline had reached 210 to 306. B has the fixes of 5336c686, but its discarding reader was slower
too, so their cost cannot be told from the machines' difference. The later 242977bb and fbab956a, which compare the catalog
before a checkpoint, were not measured.

## 300 analysts

The command is in [Benchmarks](../../../docs/benchmarks.md#serving). It ran three times on B, without a profiler. Times are in seconds.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| Wait | 964 | 120 | 171 |
| Order changes/s, of 40,000 | 28,318 | 38,284 | 37,184 |
| Their maximum delay behind the schedule | 28.1 | 10.4 | 6.7 |
| Queries, none failed | 1,707 | 1,241 | 1,278 |
| Query p50, p95, p99, maximum | 0.24, 1.10, 1.93, 4.21 | 0.16, 0.72, 1.14, 2.18 | 0.20, 0.82, 1.21, 2.47 |
| Lag of orders: p50, p95, p99, maximum | 0.95, 2.38, 2.93, 4.14 | 0.65, 1.30, 1.74, 5.37 | 0.81, 1.45, 2.23, 3.08 |
| Lag p99 of MongoDB, Valkey, Delta Lake | 4.52, 3.88, 3.97 | 5.03, 5.09, 3.27 | 3.01, 2.86, 1.66 |
| Fan-outs | 0.55, 1.16 | 0.41, 0.76 | 0.48, 0.55 |
| The gateway's cores | 8.4 | 6.9 | 7.1 |
| Its peak memory with mapped files, GB | 32.6 | 30.4 | 30.8 |
| Backfill | 99 | 62 | 62 |

All three miss the goal of 1 s at p99, for both queries and lag. The largest lags came outside the fan-outs, and in all
sources. An earlier run, under a profiler and before the gateway's background merges, had a p99 of 2.0 s for queries and 3.2 s for the lag of orders, and
commits that waited 2.5 s for the disk. The shared disk is thus a suspect, but these runs did not trace it.
Untried: the same command on an idle host, and with the sources' files on another disk.

## MySQL after the catalog's comparison before each checkpoint

At b99edf99, with waits of at most 8 s. The pipeline drained the one-row backlog at 385, 390 and 425 thousand changes a second. With orders in MySQL and rates in Iceberg, the p99 lag of orders
was 0.58, 0.58 and 0.56 s, against 0.54 to 0.55 s before, and a change cost 283 bytes, against 284.
