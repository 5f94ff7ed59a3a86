# Leads that nobody has reproduced or ruled out

From the independent testers and the developers. Each is a suspicion from reading the code or a single observation, and has no test.

- **Views.** Silent workers and a lag of 123 s with 13 ranges on saturated cores. A cut link during a split backfill step. Egress and hot keys without the cache of
  released lookup keys. A quoted field name may hide a fallible dimension of `array_length`.
- **Cluster.** A new coordinator prefetches 64 of 500 segment headers. A worker may be demoted when all are slow. Cuts among more than three workers.
  97 violations of `staleness` at a load average of 100 to 180. Fifteen `wait_for` calls took over 4 s outside faults. A kill as a repair ends beside another build's scan.
  A view that is added again before its repeated deletion.
- **Disks.** Damage on S3, lost local state with S3, workers' damaged spill files, a metadata file that is moved without its log, a kill during its checkpoint,
  a transient EIO that may cause a rebuild, and an `endpoint` with an uppercase scheme.
- **PostgreSQL.** The refusal of a database with another shard's slot was tested only with mocks. One unexplained disconnect during a first start.
  A standby that is stuck on an abandoned timeline may count as having flushed the new one, until the primary passes its LSN.
- **MongoDB.** On 8.2, a shard that is both added and removed during one outage.
- **Valkey.** Redis 7.0 clusters, TLS, announced host names, and a late replica after a failover of Sentinel or a cluster.
- **Warehouses.** A deposed ClickHouse capture may answer `wait_for` with an old poll. The grants and the empty parts that joins rely on, on a real ClickHouse server with replicated tables.
  A corrupt Delta file may block its whole source.
- **Verify.** Its buffer while capture lags. A keyless table that is truncated during the comparison.
- **Export and upgrades.** Spark with an outdated `_last_checkpoint`. A moved export directory. A transient read error may rewrite an export.
  Upgrades with Sentinel, with etcd and S3, or with several URLs of a source other than PostgreSQL.
- **Queries.** A gateway stayed at 1.7 GB under a limit of 1 GB after a 53200. An `OR` with an invalid constant answers where PostgreSQL fails. Memory of a sorted `unnest`.
  Collations in `DISTINCT` aggregates, `VALUES` under `LIMIT` with grouping, NULLs and scales in a subquery before `ANY`, and positional widths of `printf`.
- **Histories.** None covers a restore of all metadata, the loss of a zone, a rolling restart, a source's failover or repair, wrong clocks, or queries under row filters.
- **Speed of groups.** With 200 views on 12 workers, the gateway decodes about 5,000 pieces for each commit, and nothing slows the versions for it. Query nodes could publish a group at once.
- **Speed of serving.** Sums kept by carrier would survive a rate card. The key index does not count against `memory_limit`. Encoding `COPY` text is 40% of a subscriber's cost.
- **Speed of sources and planning.** For MySQL: parallel conversion of columns, hardware CRC, and protocol compression. Opening DuckDB, parsing and printing are half of a view's planning.
- **Failovers and clocks.** A new log drops the stored standbys, so after a repair an unreachable one is not recognized by its slot. A moved URL for MongoDB with `directConnection`, and for ClickHouse.
  A MySQL primary that is loaded again from a dump and keeps its binary log. `wait_for('clock')` after a step back of under 30 s. At a first start, `clock` compares its time with no source.
  A gateway that outlives a restore may write subscription records to the new metadata. A view showed a connection error for 20 s after capture had recovered. A restarted sharded gateway omitted views from
  `crossfeed.shards` for 2 s. Lags of up to 77 s after restores and chained faults, on overloaded cores.
- **Saved queries and filters.** A view that is granted to a user during its edit shows its old rows. One user name with different filters on two gateways has one stored grant.
  A filter that moves into the SQL in the same restart as the upgrade from 0.4.0 has no stored grant. While `dbt --full-refresh` has dropped a filtered view, its user's other views may be denied.
- **Catalog.** While a broken view's source was silent, an edit of another view took 31 s, probably behind the retries of its plan. One view that cannot be planned fails `crossfeed explain` for all.
  A view that is dropped and created again after a reload may take an older mirror. A rollup keeps its wrong row if release 0.4.0 reloaded its input. Exports of a reader that an edit leaves behind.
- **Restores.** A host whose clock is behind by more than the backup's age lowers `withheld_until`, and so may publish the backup's rows. A coordinator that dies after it has deleted the last withheld group,
  and before a new group's first commit, forgets that time. A takeover of capture while one extra bucket is down. A restore with lookups, or of a Valkey cluster, Delta or Iceberg.
  In one of seven starts, an idle shard kept objects for 120 s: its backfill may have begun and ended between two collections of garbage.
  Routed updates of MongoDB documents without a shard key may cause a repair once capture is further behind than the snapshot history.
- **Backups.** An old etcd that returns with its nodes, or a replaced machine that was only cut off. `drop` in a `cp -a` copy of the directory may take the running pipeline's slot.
  A backup target that is never pruned mixes the branches of two restores. `reloaded_views` is cleared at the first plan, so an edit during a reload may copy a wrong mirror.
  `drop --view` of a file's view that a statement's view reads. The loss of the extra bucket that has the marker. A rolling upgrade with an old standby coordinator.
  A gateway's SIGTERM during long statements. One stall of 15 to 25 s in 15 rolling restarts on an overloaded machine. A gateway whose clock is 800 s behind refuses resumptions.
- **Valkey's addresses.** A node that restarts at another node's address, or an outdated DNS record. Two replicas that the primary sees under one address, as behind a sidecar proxy.
  Sentinel with `resolve-hostnames` and a retired replica. A primary that was removed only by `CLUSTER FORGET`, as the URL's first host.
- **Valkey's failovers.** A takeover of every shard by another site. A replica in `wait_bgsave` acknowledges offset 0, which may pass the gate for a primary that has restarted empty.
  Keys that stay on a node after `CLUSTER DELSLOTS`. Hash fields that expire during a clean restart. A failover during Redis's `CLUSTER MIGRATION`.
- **Capture.** A connector's check that runs only in `fetch_head` misses each session's first checkpoint.
- **Sharded MongoDB.** `_select_server` keeps a router that answers `hello` and cannot reach the shards. One run of a DDL fuzzer was `stale` in 75 of 248 samples, which was not examined.
- **ClickHouse.** `FINAL` of a `SummingMergeTree` returned `[1]` for one array of a nested `Map`, and `[1,5]` when both were read. A mutation that is served on the fly and then killed.
  An `ALIAS` column that throws. Which releases between 26.1 and 26.12 prune wrongly. The test server once closed a connection during a fuzzer's run on 26.1. A real server, with replicated tables.
- **Waits for replicas.** A PostgreSQL standby that stays 10 to 25 s late keeps every view `lagging`, and no setting exempts it. A backup tool with its own `application_name` and a reserved slot may be awaited.
  A role that may not read `pg_stat_activity` may now fail at the first probe. A Valkey URL that leads to a replica keeps its primary's last `INFO` once that stops answering.
- **MySQL and Iceberg.** After a repair of the whole source, both servers of a pair are unseen origins, so every later failover may cost another. A position between the format and the encryption event of a MariaDB file.
  A rewritten Iceberg file with a UUID in its name whose manifest is replaced, or one that keeps its modification time. The requests for a rewritten manifest of thousands of imported files.
- **The serving node's budget.** Six half-read sorted cursors took a gateway to 1,348 MiB under a limit of 800 MB, since a reservation ends with the first chunk.
  Calls that build huge values reached 2,392 MiB under 1,500 MB before their 53200, which twice took over 20 s, and failed one of 580 concurrent queries.
  A statement or portal of the extended protocol is not checked for a later dialect. A fragment that ends its reader is repeated on three more, which interrupts their other fragments.
  `SET memory_limit` in the watchdog catches only DuckDB's `OutOfMemoryException`, so another error, as on a full disk, may end the reader. A cancel during a call that allocates a shared result.
- **Source types.** `json_group_object` of a plain `numeric` printed 100 as `100.0`, so it may lose digits. `crossfeed check` passes a stored plan whose SQL the planner now refuses, and such a view's next rebuild was not tried.
  A correlated subquery on a `GROUP BY` key that is a plain `numeric` failed with 42703. Untried: MySQL's collations in queries and filters, domains, ties in `ASOF JOIN`, and an enum's DDL during a subscription or with query nodes.
- **Split transactions,** from the tester of the step fixes. Splits of several shards or sources can overlap, as slices do in STALL-7, and a view that reads them all is live only in a version that ends every one.
  Under repeated large transactions, such views had no version for 19 to 26 s while their group made several. The cores were overloaded, and no control run finished. A limit on beginning a split while an older one lasts would bound that.
  Not tried during a split: a backup and its restore, an export, a source's failover, a change of `shard_count`, and any source other than PostgreSQL.
- **Workers,** from the same tester. An internal error that repeats because of one host, such as its limit on open files, counts as a `DataError`, which can start a repair. A replica's CPU time is its whole process's,
  so a stalled replica may be hidden while another group computes on that worker.
