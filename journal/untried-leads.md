# Leads that nobody has reproduced or ruled out

From the independent testers and the developers. Each is a suspicion from reading the code or a single observation, and has no test.

- **Views.** With 13 ranges on saturated cores, workers were reported silent and the lag reached 123 s. On two cores with 3,000 changes a second,
  13 workers had no such report and a lag below 1 s. A load beyond their capacity was not tried. Nor was a cut link during a split backfill step.
- **MongoDB.** On 8.2, a shard that is both added and removed during one outage.
- **Cluster.** A new coordinator prefetches 64 of 500 segment headers.
  A worker may be demoted when all are slow. Cuts among more than three workers.
- **Verify.** It once ran out of memory on eight float sums of 15M rows.
  A second `verify` during a repair says "no published version". Rewritten rows of keyless tables, and unreferenced rows of pre-filters.
- **Export and upgrades.** An empty `struct_pack()` cannot be exported. A paused exporter may overwrite `_last_checkpoint`. A running copy of a pipeline may
  delete the original's uncommitted files. Upgrades with Sentinel, with etcd and S3, or with several URLs.
