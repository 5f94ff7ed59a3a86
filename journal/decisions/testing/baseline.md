# Baseline

Later versions are measured against commit `df94038`, the first on which the full-size benchmark ran. It
passed on that first run. The benchmark drives the pipeline only through the configuration file,
`crossfeed run` and SQL, so the same command works on that commit and on later ones.

```sh
crossfeed benchmark
```

10M orders, 3M shipments, 1M tiers and 2,000 rates; 39,997 order changes/s and 10,003 shipment changes/s for
300 s; one tier change of 3M orders every 60 s; 4 workers; 4 analysts. One run, on a 32-core AMD EPYC virtual
machine that also ran the four stores, the load generator and unrelated test suites (load average 11 to 28).
Nothing was pinned to cores.

| Source | Lag p50 | p99 | Maximum | Backfill egress | Steady egress per change |
|---|---|---|---|---|---|
| PostgreSQL | 0.44 s | 3.28 s | 4.62 s | 469.7 MB | 252.8 B |
| MongoDB | 0.51 s | 3.51 s | 4.90 s | 44.5 MB | 17.6 B |
| Valkey | 0.43 s | 3.56 s | 4.42 s | 43.2 MB | 105.7 B |
| Delta Lake | 0.53 s | 4.11 s | 4.29 s | not proxied | not proxied |

Egress is between each source and its capture process.

| Role | Backfill CPU-s | Steady CPU-s | Changes per CPU-s | Peak memory |
|---|---|---|---|---|
| Capture (4 processes) | 35.8 | 79.3 | 189,000 | 2,225 MB |
| Workers (4) | 43.0 | 190.1 | 79,000 | 5,497 MB |
| Compactor | 1.3 | 82.0 | 183,000 | 497 MB |
| Coordinator | 2.1 | 18.4 | 814,000 | 220 MB |
| Gateway | 17.4 | 419.0 | 36,000 | 2,253 MB |
| All but the gateway | | | 40,600 | |

- Fan-outs took 2.44, 2.67, 3.92, 3.22 and 3.86 s, and held back every other source for that long.
- Backfill took 29.2 s, or 479,000 source rows/s, including the first compilation of the kernels.
- Storage held 1,527 MB at the end, for a view of 13.2M rows.
- The oracle found no mismatch in 24 versions sampled under load, nor in the final version.

## Conditions of later comparisons

The manual's figures for release 0.1.0 are from commit e4fac3d. The release differs from it by 18 added and 8 removed
lines of source.

- Against the baseline, the host was busy during the third pair of runs, and PostgreSQL took only 33,600 and 36,400
  changes/s.
- The 30-minute run shared its disk with unrelated tests, and had five compactions in the gateway. That release's cache
  file kept the space that a compaction needed for a second copy of the view.
- The runs of `benchmarks/postgres_log.py` had load averages of 18 to 175 on 32 cores.
- The first runs of `benchmarks/serving.py` compared 420ae71 with e0bd574, with both key orders on the machine at once and
  47,400 to 50,100 changes/s. The host was busy during the fair mix, and during 420ae71's rich mix. The script did not
  record the view's lag. 420ae71 could read Valkey only with `repl-diskless-sync-delay 0`.
