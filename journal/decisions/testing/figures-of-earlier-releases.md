# Figures of earlier releases

These were in the manual until groups, reader processes and maintained results replaced the code that they measure. The pipeline's are of release 0.1.0,
against [the baseline](baseline.md), and those of serving are of 0.3.0. A range covers three runs on 32 AMD EPYC cores, and any other figure is from one.

## Against the baseline

```sh
crossfeed benchmark --duration 60 --fanout-interval 30 --samples 4 --pipeline-cpus 0-7 --seed 47
```

10M orders and 3M shipments, with four analysts, on an otherwise idle machine. The load is 40,000 and 10,000 changes/s,
of which PostgreSQL took at least 33,600. Capture, four workers, the compactor and the coordinator share 8 cores.

| | Baseline | 0.1.0 |
|---|---|---|
| Lag of orders, p50 | 0.40 to 0.48 s | 0.34 to 0.39 s |
| Lag of orders, p99 | 1.9 to 3.1 s | 0.57 to 0.70 s |
| Maximum lag of any source | 2.4 to 3.9 s | 1.1 to 1.3 s |
| A tier change of 3M orders shows after | 1.7 to 3.1 s | 0.2 to 0.5 s |
| Changes per CPU-second at this rate, without the gateway | 35,100 to 44,200 | 54,400 to 72,700 |
| The gateway's CPU-seconds | 84 to 102 | 47 to 61 |
| The slowest of about 20 analysts' queries | 0.07 to 0.14 s | 0.10 to 0.27 s |
| Workers' peak memory | 4.9 to 5.1 GiB | 2.9 GiB |
| Backfill, with start-up | 20 to 29 s | 10 to 13 s |
| Bytes from the source per order change; per shipment change | 253; 18 | 253; 18 |

## 50M orders for 30 minutes

```sh
taskset -c 6-31 crossfeed benchmark --orders 50000000 --shipments 15000000 --duration 1800 --samples 8 \
    --fanout-interval 240 --fanout-share 0.06 --rate-card-interval 600 --pipeline-cpus 24-31 \
    --mongodb-cpus 20-23 --mongodb-directory /dev/shm --mongodb-history 5 --seed 47 --json
```

Release 0.1.0 at 39,981 order and 10,000 shipment changes/s, with four analysts. The pipeline has 8 cores and MongoDB 4.
The other sources, the load and the gateway share 14, and the disk is shared with other work. The run needs about 40 GB
of disk and 50 GB of memory, and includes one merge of all layers.

| Source | Lag: p50, p99, maximum | Rise in the maximum at a tier change | At a new rate card |
|---|---|---|---|
| Orders | 0.38, 0.64, 1.44 s | 0.25 s | 0.12 s |
| Shipments | 0.45, 0.74, 1.70 s | 0.27 s | 0.16 s |
| Tiers | 0.37, 0.63, 1.34 s | 0.25 s | 0.12 s |
| Rates | 0.41, 0.72, 1.21 s | 0.30 s | 0.11 s |

A rise compares the 12 s around a fan-out with the 12 s before, and the table has the worst one.

| Measure | Result |
|---|---|
| Seven tier changes of at least 3M orders | Shown after 0.27 to 0.65 s |
| Three new rate cards | Shown after 0.28 to 0.42 s |
| Analysts' queries: p50, p99 | 0.33, 1.6 s |
| Backfill of 70M rows | 52 s, or 1.35M rows/s, reading 2.6 GB |
| Bytes per order change: from the source, from capture | 253, 9.5 |
| Bytes per shipment change: from the source, from capture | 18, 7.7 |
| Average cores: capture, workers, compactor, coordinator, gateway | 0.25, 0.60, 0.26, 0.09, 2.0 |

Memory and disk follow the live rows of the mirrors and the view, which the load's inserts raise by 29%.

| Minute | 0 | 10 | 19, merging all layers | 20 | 30 |
|---|---|---|---|---|---|
| Live rows | 142M | 156M | 169M | 170M | 184M |
| Workers' resident memory, mapped files included, GiB | 5.4 | 6.2 | 6.6 | 6.6 | 7.0 |
| The same, in bytes per live row | 41 | 42 | 42 | 42 | 41 |
| The gateway's memory, GiB | 1.8 | 2.9 | 2.9 | 3.1 | 3.4 |
| Layers, GiB | 1.3 | 2.0 | 2.6 | 1.9 | 2.6 |
| The gateway's cache file, GiB | 0.7 | 2.8 | 3.1 | 3.1 | 3.4 |
| Storage directory, GiB | 2.0 | 4.8 | 7.3 | 5.1 | 6.0 |
| The same, in bytes per live row | 15 | 33 | 46 | 32 | 35 |

The gateway's memory peaks at 5.5 GiB. Segments and garbage together take 71 MiB at the median.
[journal/decisions/cluster/tail-latency.md](../cluster/tail-latency.md) has two worse runs on fewer cores.

## Throughput

`benchmarks/pipeline.py` runs whole pipelines with four workers, without proxies or pinned cores, and compares the last version
with a from-scratch join. `--checkout DIRECTORY` runs another release. The figures are from a busy host.

### Backfill

```sh
python benchmarks/pipeline.py freight orders shipments --orders 50000000 --shipments 15000000 --seed 31
```

Thousands of rows a second, from the start of `crossfeed run` to the first answered query:

| View | Baseline | 0.1.0 |
|---|---|---|
| 50M orders in one PostgreSQL | 1,263 to 1,946 | 2,518 to 2,967 |
| 15M shipments in one MongoDB | 381 to 581 | 634 to 725 |

### Saturation, and other shapes of data

```sh
python benchmarks/pipeline.py freight tiers freight --seconds 50 --seed 48
python benchmarks/pipeline.py shape chain    # or wide, text-keys, one-row, 20-views, tiny
```

A backlog is written while capture is paused, and timed until its last change is served. The limit is the rate at which the
source sends the same backlog on one connection to a client that discards it. Four cases run at a time, which makes both rates
noisy. Each cell has release 0.1.0, and then the baseline in parentheses. CPU time leaves out the gateway.

| Backlog | Thousand changes per CPU-second | Thousand changes/s | Percent of the limit |
|---|---|---|---|
| Freight, 14M rows: orders | 191 to 279 (163 to 197) | 129 to 184 (142 to 165) | 73 to 134 (94 to 114) |
| Its shipments, at the same time | Included above | 83 to 123 (39 to 47) | 131 to 229 (77 to 98) |
| Three large tables on different keys, 11M rows | 107 to 161 (93 to 131) | 141 to 169 (125 to 162) | 83 to 91 (70 to 76) |
| Text keys, 2.8M rows | 115 to 163 (90 to 157) | 208 to 246 (126 to 235) | 87 to 120 (77 to 102) |
| One-row transactions, 2.2M rows | 120 to 141 (79 to 107) | 62 to 70 (50 to 76) | 80 to 86 (83 to 122) |
| 53 columns, 1.1M rows | 31 to 55 (41 to 46) | 40 to 64 (64 to 70) | 44 to 69 (75 to 82) |
| 20 views that each read every change, 220,000 rows | 26 to 38 (18 to 26) | 67 to 104 (60 to 85) | 45 to 52 (35 to 43) |

Wide rows drain more slowly than in the baseline, because of the gateway.

| Steady load | Changes/s | Lag p50, s | Maximum lag, s | Backfill, s |
|---|---|---|---|---|
| Three large tables | 40,000 | 0.3 to 0.4 (0.3 to 0.4) | 0.5 to 0.7 (0.4 to 0.8) | 6 to 7 (9 to 11) |
| Text keys | 40,000 | 0.3 (0.3) | 0.4 to 0.6 (0.4 to 0.7) | 5 to 6 (7 to 11) |
| One-row transactions | 5,000 to 12,000, all that `pgbench` achieved | 0.3 (0.3) | 0.4 to 0.6 (0.5 to 0.6) | 3 to 5 (7 to 9) |
| 53 columns | 20,000 | 0.3 to 0.4 (0.4 to 0.6) | 0.5 to 1.7 (1.8 to 3.2) | 14 to 19 (20 to 29) |
| 20 views, the slowest of them | 5,000 | 1.1 to 2.2 (3.1 to 4.1) | 2.2 to 2.7 (4.3 to 5.7) | 9 to 12 (12 to 21) |
| 110 rows | 10 | 0.2 (0.2 to 0.3) | 0.3 to 0.4 (0.4 to 0.7) | 3 (5 to 7) |

An idle pipeline takes 0.03 to 0.05 cores with one source (0.06 to 0.09), and 0.08 to 0.10 with four (0.11 to 0.16).

The ten processes of the pipeline in `crossfeed demo` have a proportional set size of 1.2 GB in all.

### Under a memory cap

```sh
python benchmarks/pipeline.py freight uniform --orders 50000000 --shipments 15000000 --seconds 100 --seed 49 --cgroup DIRECTORY
```

The four workers share a control group of 3.5 GB, page cache included, which is 50 B a source row. They backfill, and then follow
40,000 order and 10,000 shipment updates a second, of uniformly random rows. With release 0.1.0 the backfill takes 55 s,
and the lag is 0.6 s at the median, 2.7 s at p99 and 3.2 s at most.

This cap is too tight to rely on: in a backfill the workers hold 2.4 GB or more that cannot be evicted, and the kernel
[may kill one](../cluster/end-to-end-throughput.md#under-a-memory-cap).

## Serving

```sh
python benchmarks/serving.py --mix rich --duration 24 --family-queries 40
python benchmarks/serving.py --mix dashboards --shuffled-keys --duration 24 --family-queries 40
python benchmarks/serving.py --mix fair --orders 100000000 --workers 8 --duration 36 --family-queries 30 \
    --storage-directory /dev/shm    # Needs 65 GB of disk.
```

300 analysts send 20 queries a second to a view of orders over 6.3 years, under 50,000 changes/s. Half of the queries
repeat one of 500, a quarter have new literals, and the rest are new shapes and lookups. The fair mix aggregates ten
columns, and the rich mix has 20 columns and more forms. Nothing was tuned for the dashboards mix.
`crossfeed benchmark --analysts 300 --mix rich` and a scenario's `mix` send the same queries.

The table has CPU milliseconds per query. Only a whole mix includes applying changes, which takes 0.14 to 0.20 cores at 10M
orders. A family's figure is a short burst less that rate. DuckDB reads a static copy that is sorted by time. No query
failed, and every checked answer equalled DuckDB's.

| Queries | Crossfeed | Plain DuckDB |
|---|---|---|
| **Rich mix**, 10M orders with ids in time order | 68 to 83 | 63 to 71 |
| Sums | 43 to 44 | 32 to 36 |
| Maxima | 24 to 34 | 23 to 27 |
| Distinct counts | 48 to 66 | 88 to 98 |
| Percentiles | 58 to 65 | 45 to 46 |
| Lookups | 43 to 49 | 32 to 35 |
| Windows | 66 to 83 | 23 to 26 |
| Subqueries | 78 to 94 | 31 to 35 |
| Text searches | 169 to 194 | 56 to 59 |
| Extracts | 90 to 106 | 27 to 29 |
| Self-joins | 110 to 120 | 7 to 10 |
| **Dashboards mix**, 10M orders with shuffled ids | 81 to 85 | 102 to 114 |
| Breakdowns | 81 to 97 | 61 to 79 |
| Comparisons | 65 to 74 | 32 to 40 |
| Customer analyses | 120 to 137 | 154 to 194 |
| Drill-downs | 91 to 106 | 419 to 451 |
| Filter values | 34 to 39 | 22 to 23 |
| Lookups | 45 to 54 | 36 to 42 |
| Tiles | 38 to 42 | 28 to 31 |
| Trends | 147 to 153 | 179 to 190 |
| **Fair mix**, 100M orders with ids in time order | 226 | 657 |
| Sums | 90 | 529 |
| Maxima | 122 | 600 |
| Distinct counts | 222 | 614 |
| Medians | 167 | 363 |
| Lookups | 90 | 228 |

The goal of a fifth of DuckDB's CPU is missed. [The journal](../serving/query-overhead.md#the-whole-gateway) has the
figures of release 0.1.0.

**This rate is at or beyond the limit of one gateway without query nodes**, so latency depends on the machine. The CPU
figures for 10M orders are from the first of two machines, and those for 100M from the second.

| Mix | Machine | Queries answered a second | Cores | Latency p50, s | p95 |
|---|---|---|---|---|---|
| Rich and dashboards | First | 16 to 20 | 1.3 to 1.5 | 2.1 to 6.7 | 3.7 to 13 |
| Rich | Second | All | 1.8 | 0.17 | 0.81 |
| Rich, with `--threads 2` instead of 8 | Second | All | 1.5 | 0.11 | 0.49 |
| Fair, 100M orders | Second | 11 | 2.5 | 16 | 32 |
