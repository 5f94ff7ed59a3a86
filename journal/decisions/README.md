# Design decisions

Each has the problem, the options, their figures and the choice.

## capture

- [Backfill and the segment log](capture/backfill.md)
- [Capture: rate, CPU time and traffic](capture/capture-speed.md)
- [Finding the rows that differ from a source](capture/checksum-diff.md)
- [Tables without a key](capture/keyless-tables.md)
- [One transaction of 10M rows](capture/large-transactions.md)
- [Bad values, bad keys and gaps stay local](capture/local-source-errors.md)
- [Query limits and metering](capture/query-limits.md)
- [Repair: in place, as one version](capture/repair.md) *(superseded in part)*
- [Show the last repair instead of refusing a copy of a source](capture/show-the-last-repair.md)
- [Stock server settings](capture/stock-settings.md)

## cluster

- [Registering the batches of hundreds of shards](cluster/capture-records.md)
- [The control plane at hundreds of nodes](cluster/control-plane.md) *(superseded in part)*
- [One copy of the definitions, and metadata of any size](cluster/definitions.md)
- [Throughput from the sources to a SQL client](cluster/end-to-end-throughput.md)
- [Groups: a shared mirror is a build, and each view has its own phase](cluster/groups.md)
- [What a worker and an exporter spend on loading](cluster/loading-after-a-restart.md)
- [Overlapping a backfill's steps, and the coordinator's cost for a version](cluster/overlapping-steps.md)
- [Scheduled verification](cluster/scheduled-verification.md)
- [Fan-outs in slices: apply the keys early, and replay the log once more](cluster/sliced-fan-outs.md)
- [Slow nodes](cluster/slow-nodes.md) *(superseded in part)*
- [An edited view and its readers are published in one commit](cluster/swapping-views-together.md)
- [Tail latency](cluster/tail-latency.md)
- [Takeovers, catch-up and restarts](cluster/takeovers.md)
- [The fixed cost of a version](cluster/versions.md)
- [Building a view from other views' mirrors](cluster/view-rebuild.md) *(superseded in part)*
- [Zones, the handover at SIGTERM, and mixed releases](cluster/zones-and-handover.md)

## engine

- [Steps of any size in bounded memory](engine/bounded-steps.md)
- [The join engine](engine/delta-join.md) *(superseded in part)*
- [Errors as values in the engine](engine/error-cells.md)
- [The exchange between workers](engine/exchange.md) *(superseded in part)*
- [`min` and `max` rank distinct values](engine/extremes-of-distinct-values.md)
- [Fan-outs](engine/fan-out.md) *(superseded)*
- [The fixed cost of a step in the workers](engine/fixed-cost-of-a-step.md) *(superseded in part)*
- [Changes per CPU-second, against Flink](engine/flink-comparison.md)
- [A view joins its group by a fill, not by a merge](engine/groups-fill-in-place.md) *(superseded in part)*
- [Hot keys](engine/hot-keys.md)
- [Late-bound dimensions](engine/late-binding.md)
- [What layered views repeat: filters, unused joins and fan-outs](engine/layered-views.md)
- [The engine as a graph of operators](engine/operator-graph.md) *(superseded in part)*
- [Aggregates, subqueries and other operators](engine/operators.md) *(superseded in part)*
- [Windows, as-of joins and quantiles on one ordered index](engine/ordered-operators.md)
- [What the views of a group share in a step](engine/shared-work.md) *(superseded in part)*
- [Aggregates store no input, and run below the join of small tables](engine/streamed-aggregates.md) *(superseded in part)*
- [Rate cards with validity periods](engine/validity-periods.md)
- [Worker state that need not fit in memory](engine/worker-state.md) *(superseded in part)*

## export

- [Publishing a view as a Delta Lake table](export/delta-export.md)

## iceberg

- [Iceberg: the difference of two snapshots, not a replay of those between](iceberg/snapshot-differences.md)

## mongodb

- [MongoDB: draining a backlog faster than one cursor](mongodb/backlog.md)
- [MongoDB: what the change stream sends, and how it is decoded](mongodb/change-stream.md)
- [MongoDB: `_id` as a key, and chunks](mongodb/keys.md)
- [MongoDB: lookups and predicates over loosely typed fields](mongodb/lookups.md)
- [MongoDB: positions, heartbeat and log identity](mongodb/positions.md)
- [MongoDB: sharded clusters](mongodb/sharded-clusters.md)

## mysql

- [MySQL: the backlog and the lag through a whole pipeline](mysql/backlog-and-lag.md)
- [MySQL: layouts that hold from a known position, and repair for the rest](mysql/binlog-connector.md) *(superseded in part)*
- [MySQL: the servers' own collation weights](mysql/collation-weights.md)
- [A MySQL log continues only where that is proven](mysql/continuity.md)
- [MySQL: what a change costs](mysql/decoding-cost.md) *(superseded in part)*
- [MySQL: pre-filters in scans and checksums](mysql/prefilters.md)
- [DATA-18: a MySQL checkpoint waits for the replicas that the URL lists](mysql/replica-wait.md)
- [MySQL: types and collations](mysql/types-and-collations.md) *(superseded in part)*

## operations

- [Monitoring and the operator's commands](operations/monitoring.md)
- [A new user's first view](operations/new-user-trial.md)

## planner

- [Access paths: partial mirrors and their cost model](planner/access-paths.md)
- [The clock as a source, and comparisons with it on the ordered index](planner/clock.md)
- [DuckDB's wrong results](planner/duckdb-faults.md)
- [Planner: expressions that can fail](planner/planner-fallible-expressions.md)
- [Planner: which parser](planner/planner-parser.md)
- [Planner: where each join input goes](planner/planner-placement.md)
- [Views in PostgreSQL's dialect are translated to DuckDB's](planner/postgres-dialect.md)
- [Range joins on buckets of several widths](planner/range-joins.md)
- [Source columns that DuckDB has no type for](planner/source-types.md)

## postgres

- [What limits a backlog and a large transaction](postgres/backlog-limits.md) *(superseded in part)*
- [The server's time in a backlog and in a large transaction](postgres/backlog-server-time.md)
- [PostgreSQL: detecting DDL without event triggers](postgres/ddl-detection.md) *(superseded in part)*
- [PostgreSQL: one compiled decoder for the log and backfill](postgres/decoding.md)
- [An optional event trigger unpublishes a table that loses its key](postgres/event-trigger-for-removed-keys.md)
- [PostgreSQL: filtering the log](postgres/log-filters.md)
- [Reading PostgreSQL's log: catch-up, egress and large transactions](postgres/log-reading.md) *(superseded in part)*
- [PostgreSQL: lookups as of a position](postgres/lookups.md)
- [PostgreSQL: key updates with unchanged TOAST values during backfill](postgres/moved-rows.md)
- [PostgreSQL: partitions that leave or join a table](postgres/partitions.md)

## serving

- [Sessions, statistics and row filters](serving/administration.md)
- [A log of changed rows for maintained results](serving/change-log.md)
- [Compiled scans, tried and removed](serving/compiled-scans.md)
- [Views that SQL defines, and dbt](serving/definitions-in-sql.md)
- [Starting a large node without waiting for its index](serving/fast-restart.md)
- [The order of compilation at a first start](serving/first-start.md)
- [Function templates](serving/function-templates.md)
- [Applying versions in the gateway](serving/gateway-apply.md) *(superseded)*
- [The gateway's protocol layer](serving/gateway-protocol.md) *(superseded in part)*
- [What query nodes send, and to whom gateways send](serving/gathering.md)
- [Closing the kernel's gaps](serving/kernel-gaps.md) *(superseded in part)*
- [Distinct counts, quantiles and very many groups](serving/large-aggregates.md) *(superseded in part)*
- [Maintained results and rollups](serving/maintained-results.md) *(superseded in part)*
- [One memory budget for a serving node](serving/memory-budget.md)
- [NumPy's sorts on Zen 4](serving/numpy-sorts.md)
- [Layers inside `serving`](serving/package-layers.md)
- [A PostgreSQL without rows in each gateway](serving/private-postgres.md)
- [A query's fixed cost, and heavy users](serving/query-overhead.md)
- [Translating PostgreSQL's queries for DuckDB](serving/query-translation.md)
- [One writer process and many readers](serving/reader-processes.md) *(superseded in part)*
- [The scan kernel](serving/scan-kernel.md)
- [Planning a query's scans](serving/scan-planning.md)
- [Prototypes for cheaper serving](serving/serving-prototypes.md)
- [The serving store](serving/serving-store.md) *(superseded in part)*
- [Sharded serving](serving/sharded-serving.md) *(superseded in part)*
- [Stalls after a start, and overload](serving/stalls-and-overload.md) *(superseded in part)*
- [SUBSCRIBE, and the change data feed](serving/subscriptions.md)
- [The first groups of very many](serving/top-groups.md)
- [Planning on the typed tree](serving/typed-plan.md)
- [The writer's load: results, merges, checkpoints and memory](serving/writer-load.md) *(superseded in part)*

## storage

- [Format 3: groups, explicit phases, and objects that are sufficient](storage/format-3.md) *(superseded in part)*
- [Checksums of local files](storage/local-checksums.md)
- [One paused node of MinIO](storage/paused-node.md)
- [Restoring the metadata from the objects](storage/restore-from-objects.md)
- [One slow bucket](storage/slow-bucket.md)
- [Stored layers, manifests and takeover](storage/storage.md)

## testing

- [Twenty layered views on 1,000 machines](testing/1000-machines.md)
- [Audit of the promises](testing/audit.md) *(superseded in part)*
- [Baseline](testing/baseline.md)
- [What the correctness fixes cost](testing/cost-of-correctness-fixes.md)
- [What the first fixes of release 0.5.0 cost](testing/cost-of-the-fixes-of-release-0-5.md)
- [The fault matrix after the correctness fixes](testing/fault-matrix.md)
- [Figures of earlier releases](testing/figures-of-earlier-releases.md)
- [Figures of release 0.4.0](testing/figures-of-release-0-4.md)
- [The brief at full size, on release 0.4.0](testing/full-size-run-of-release-0-4.md)
- [The whole brief at full size](testing/full-size-run.md) *(superseded in part)*
- [Histories with failovers, restores, wrong clocks and row filters](testing/histories-with-failovers-and-restores.md)
- [Client histories under faults, after the fail-closed fixes](testing/history-after-the-fail-closed-fixes.md)
- [The history checker](testing/history-checker.md) *(superseded in part)*
- [The load generator](testing/load-generator.md)
- [The test bed for many machines](testing/many-machine-test-bed.md)
- [The oracle](testing/oracle.md)
- [The promises, and the histories that check them](testing/promises-and-histories.md)
- [One scenario runner](testing/scenario-runner.md)
- [Faults on separate machines](testing/separate-machines.md) *(superseded in part)*
- [A team's workflow, from the manual alone](testing/team-workflow-from-the-manual.md)
- [Levels and order of the tests](testing/test-levels.md)
- [Intermittent test failures](testing/test-reliability.md)
- [Test servers and the fault proxy](testing/test-servers.md)
- [Where the time goes at full size](testing/where-the-time-goes.md) *(superseded in part)*

## valkey

- [Valkey: checkpoints while keys must be read again](valkey/checkpoint-liveness.md)
- [Valkey under Sentinel and in cluster mode](valkey/cluster.md)
- [Valkey: a copy of the keys inside the connector](valkey/key-copy.md)
- [Valkey: the scan's bytes and time](valkey/scan.md)

## warehouses

- [ClickHouse: an exact log from checksum polls](warehouses/clickhouse-checksum-diff.md)
- [Delta Lake: own file reader, and key checks without state](warehouses/delta-feed-reader.md)
