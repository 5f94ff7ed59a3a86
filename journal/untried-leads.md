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
- **From the tester of edits during faults.** A coordinator's clock that is set back during a late log may hide lag. A view that is removed during an outage of the object
  store may leak its objects. Workers that outlive `drop` may neither exit nor rejoin. A pending mirror copy without a compactor may block repairs. One small run with
  100 analysts had 97 violations of `staleness` around a stall of the coordinator, at a load average of 100 to 180.
- **From the tester of disks.** Seen once each: an object that is lost during a failing edit left the view unqueryable; `init` left its file on a full disk; `init` wrote an
  invalid view for columns that differ only in case. Not tried: damage on S3, lost local state with S3, damaged spill files, `drop` killed between the slot and the publication.
- **From the testers of Valkey and the engine.** Redis 7.0 clusters, TLS, announced host names, and a URL that is edited from a primary to its late replica. A limited join
  ignores `max_join_growth`, and an error in its `EXISTS` may not name the row.
- **From the reviewer of tests.** `pg_terminate_backend` with a timeout failed once with EPERM in a test helper, and the stream reader makes the same call.
  Under `crossfeed run`, one of 400 pauses of a capture held SQLite's write lock, which delays every commit until it resumes.
- **From the testers of the fixes.** `verify` during a Valkey resharding, and its buffer while capture lags. A Valkey replica that restarts from an old file during a failover.
  PostgreSQL's probes at a connection limit. Egress and hot keys without the cache of released lookup keys. A transient EIO may cause a rebuild. A restore of etcd may
  cause a loop of `FencedError`. Five reads got 55000 after a gateway's restart. Loading a large view may count as a running query's growth. Guards may evaluate a
  function twice in the gateway's PostgreSQL.
