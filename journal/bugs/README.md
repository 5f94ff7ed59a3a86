# Bugs

Each has the trigger, the cause, the failed attempts, and the cost of the fix.

## capture

- [SEC-6: slots that nothing released](capture/abandoned-slots.md) *(superseded in part)*
- [A URL that was edited to another shard's restarted server doubled its rows](capture/edited-url-of-a-restarted-shard.md)
- [ROW-29: the keys 0.0 and -0.0 were one row](capture/float-key-signed-zero.md)
- [Leads in the connectors and the export that showed no bug](capture/leads-stores.md)
- [Fixes that a managed service forbids, and checks that passed where capture could not run](capture/managed-services.md)
- [A mistyped URL doubled a restarted shard](capture/mistyped-url-doubles-a-shard.md) *(superseded)*
- [A mistyped URL dropped another shard's slot](capture/mistyped-url-drops-a-slot.md)
- [A request that was only pending already renumbered the shards](capture/pending-shard-removal-renumbers-shards.md)
- [A removed source was released with the password of capture's start](capture/release-with-an-old-password.md)
- [Reordering physical clones left a slot](capture/reordered-clones-keep-a-slot.md)
- [Reordering URLs that differ only by user stops the views](capture/reordered-urls-differ-only-by-user.md)
- [A shard's rows appeared twice after a restart and a swap of URLs](capture/reordering-after-a-restart.md)
- [A repair's count of changed rows restarted with the session](capture/repair-count-restarts-with-the-session.md)
- [The repair of a published view waited for a new view's scan](capture/repair-waits-for-a-new-view.md)
- [ROW-8: one database was listed as several shards](capture/shards-of-one-database.md)
- [A capture whose link to its source was cut silently kept its lease](capture/silent-cut-keeps-the-lease.md)
- [A replaced URL kept its slot](capture/slot-at-a-replaced-url.md) *(superseded in part)*
- [Slots of reordered URLs blocked capture, or stayed](capture/slots-after-a-reordering.md)
- [LIMIT-9: a slow or lost capture kept its lease too long](capture/slow-route-to-source.md)
- [A standby capture forgot a replaced URL whose server was down](capture/standby-forgot-a-replaced-url.md)
- [Swapped shard URLs doubled one database's rows, and left two slots](capture/swapped-shard-urls.md)
- [A takeover during the edit of a URL left the previous slot](capture/takeover-during-a-url-edit.md)
- [ROW-40: views were repaired to whichever database a URL led to](capture/url-leads-to-another-database.md)
- [A volume snapshot of a pipeline dropped the original's slot](capture/volume-snapshot-dropped-the-originals-slot.md)
- [LIMIT-11 and LIMIT-12 in MongoDB, Valkey and Delta Lake (open)](capture/waits-and-repairs-of-stores.md)

## cluster

- [STALL-2: a backlog or a large transaction delayed every other source (open in part)](cluster/backlog-delays-other-sources.md)
- [A superseded build removed its successor's confirmation barrier](cluster/barrier-of-two-builds.md)
- [A build that an error blocked retained the whole log](cluster/blocked-build-retains-the-log.md)
- [A frozen build published versions without one table's changes](cluster/capture-ahead-of-the-catalog.md)
- [A clock that was set back hid the lag of a late log](cluster/clock-set-back-hides-lag.md)
- [ANS-23: wait_for and the lag compared two machines' clocks](cluster/clock-skew.md)
- [A clock that is set back hid a backlog](cluster/clock-that-is-set-back.md)
- [STOP-20: a compactor without the object store blocked every new view](cluster/compactor-blocks-new-view.md)
- [A corrected cell error stopped a view for good](cluster/corrected-error-stops-view.md)
- [A deposed coordinator never became a standby again](cluster/deposed-coordinator-ignores-cancellation.md)
- [QUERY-4: A dropped view was served while another view had yet to copy its mirror](cluster/dropped-view-is-served.md)
- [DATA-14: An edit brought back a row that `drop --view` had corrected](cluster/edit-undoes-a-reload.md)
- [ROW-12: one schema's views never learned an enum value](cluster/enum-in-second-schema.md)
- [A mirror whose lookups outran the history was widened only by chance](cluster/expired-history-reported-late.md)
- [Faults of views that fail in, join or leave a group](cluster/groups-under-test.md)
- [STALL-3: after an outage, planning read segment headers one at a time](cluster/headers-delay-recovery.md)
- [STALL-6: an unexpected exception in a worker stopped its whole group](cluster/internal-error-stops-a-group.md)
- [HANG-2: An invalid edit of a view with `served = false` was accepted while its reader was broken](cluster/invalid-edit-of-an-unserved-view.md)
- [STALL-14: late steps and late failures reloaded ranges (open in part)](cluster/late-steps-reload-ranges.md)
- [Leads about the cluster and the storage](cluster/leads-cluster-and-storage.md)
- [STOP-10 and LIMIT-8: a lookup that could not succeed stopped the whole view](cluster/locked-table-stops-view.md)
- [ANS-8: a new coordinator without query nodes left the views fresh](cluster/no-query-node.md)
- [STALL-1: noisy hosts restarted a large step for as long as the noise lasted](cluster/noisy-workers-restart-a-step.md)
- [A partitioned worker had all of its peers quarantined](cluster/partitioned-worker-quarantines-its-peers.md)
- [Pipelined versions kept a new view from being published](cluster/pipelining-starves-a-new-view.md)
- [A capture's takeover made a pre-filtered view read its table again](cluster/postponed-lookups-after-a-takeover.md)
- [With one extra bucket down, a lease moved to a standby that could not start](cluster/probes-of-different-buckets.md)
- [A waiting publication blocked the removal that would free the bucket](cluster/publication-blocks-a-full-bucket.md)
- [An unreachable worker kept running steps beside two slow ones](cluster/quarantined-worker-runs-steps.md)
- [LIMIT-3: each view had its own query budget in the coordinator](cluster/query-cap-per-view.md)
- [ROW-15 and ROW-26: no lower bound on positions survived the removal of a view](cluster/readded-view-moves-backward.md)
- [DATA-12, QUERY-9: A view and its reader were `fresh` in one group, and disagreed](cluster/reader-keeps-an-old-definition.md)
- [DATA-12, DATA-14: A rollup disagreed with its reloaded input, or stayed `stale` after an upgrade](cluster/reader-of-a-reloaded-view.md)
- [A rebuild copied another view's wrong mirror](cluster/rebuild-copies-wrong-mirror.md)
- [Harmless DDL beside a late log made a lookup mirror full](cluster/rejected-snapshots-widen-a-mirror.md)
- [ROW-13: a retyped column kept its old plan](cluster/retyped-column.md)
- [Review of relayed registration, overlapped backfills and sliced fan-outs](cluster/review-of-the-overlapped-write-path.md)
- [QUERY-8: A `SELECT *` view lacked a column that its readers had](cluster/star-expanded-at-different-times.md)
- [HANG-5: A replaced statement waited for good, and a canceled DROP took effect later](cluster/statements-that-wait.md)
- [LIMIT-14: very large work exceeds the lag of 60 s (open)](cluster/throughput-short-of-the-lag-bound.md) *(superseded in part)*
- [Two large fan-outs stopped their group for ever](cluster/two-fan-outs-alternate.md)
- [HANG-2, QUERY-5: One view that could not be planned stopped every other, and no status listed it](cluster/unplannable-view-stops-the-pipeline.md)
- [LIMIT-6: a worker on a slow link cost 14 s](cluster/worker-on-a-slow-link.md)

## engine

- [A join key with a computed part took quadratic time](engine/computed-key-part.md)
- [A correlated subquery stores a product](engine/correlated-subquery-product.md)
- [One deep JSON value of a source could end a worker](engine/deep-json-in-a-view.md)
- [Valid views met three internal limits of the engine](engine/engine-limits.md)
- [An error after a ranking named no table or key](engine/error-after-ranking-names-no-row.md)
- [The strings of a failed insert counted as live](engine/failed-insert-counted-as-live.md)
- [A failed join condition could go unreported beside an error cell](engine/failed-join-condition-beside-an-error-cell.md)
- [Joins with range conditions built the product of all key matches](engine/join-candidates.md)
- [A chain of left joins served a row twice](engine/left-join-duplicate-row.md)
- [One update of a rate tested all pairs of its key](engine/limited-join-repeats-key-matches.md)
- [The lower level of an aggregate overflowed for rows that the join hides](engine/lower-aggregate-overflow.md)
- [A median was interpolated with itself, and a quantile ignored `DESC`](engine/quantile-rank-and-direction.md)
- [Many new references to one key made a step quadratic](engine/repeated-key-probes-were-quadratic.md)
- [`round(x, 2)` of a `DOUBLE` was wrong near a half](engine/round-of-a-double.md)
- [LIMIT-13: three kinds of work have no memory bound (partly fixed)](engine/unbounded-memory.md) *(superseded in part)*
- [Errors stopped views that did not need them](engine/unneeded-errors.md)
- [Each unnested element stored its whole list](engine/unnest-copies-list.md)
- [A published version could not be read](engine/unreadable-versions.md)

## export

- [One start without the export's volume stopped the export for good](export/absent-volume.md)
- [A forward step of the exporter's clock deleted versions early](export/clock-shortens-retention.md)
- [After a clock that was ahead, an export deleted no files](export/clock-stops-collection.md)
- [A copy of a pipeline deleted a file that the original then committed](export/copy-deleted-uncommitted-files.md)
- [A corrupt `_last_checkpoint` stops all exports](export/corrupt-checkpoint-pointer.md) *(superseded)*
- [An export never resumed after it had found a corrupt file, or lost its state object](export/corrupt-file.md)
- [DATA-22: a damaged commit misled readers until the next interval](export/damaged-commit-until-the-next-interval.md)
- [The export lagged for as long as one MinIO node was paused](export/during-a-minio-pause.md)
- [A struct without fields stopped an export](export/empty-struct.md)
- [An exporter without the object store kept its lease](export/exporter-keeps-lease-without-store.md)
- [An export's own files stopped it for good](export/leftover-files.md) *(superseded in part)*
- [An exported table that had lost a file stayed unreadable](export/loses-a-file.md)
- [A lost commit file silently took an export's readers back](export/lost-log-files.md) *(superseded in part)*
- [A stopped copy of a pipeline resumed its export, and one changed byte stopped the original's](export/stopped-copy-resumed-and-changed-bytes.md)
- [The export wrote times in Arrow's text form](export/time-text.md)

## iceberg

- [HANG-7, HANG-8, OTHER-4: a token request, a codec or one table stopped more than itself](iceberg/errors-of-the-library.md)
- [DATA-15: views kept wrong values of imported Iceberg files](iceberg/imported-files.md)
- [A new manifest hid the rewrite of an imported file](iceberg/new-manifest-hid-a-rewritten-file.md)
- [DATA-22: a version had half of a commit to several Iceberg tables](iceberg/split-commit.md)

## mongodb

- [A backlog hid the restore of a MongoDB shard](mongodb/backlog-hides-shard-restore.md)
- [The documents of `cloneCollectionAsCapped` never reached a view](mongodb/clone-as-capped.md)
- [Changes were lost once the config server became a shard](mongodb/config-shard.md)
- [A JSON value that looked like a DBRef had its fields reordered](mongodb/dbref-field-order.md)
- [A write that was sent directly to a MongoDB shard left wrong rows](mongodb/direct-write-to-a-shard.md)
- [A dropped database stopped the check of a restarted MongoDB shard](mongodb/dropped-database-stops-oplog-scan.md)
- [ROW-10: a forced failover to a late member raised no gap](mongodb/forced-failover.md)
- [HANG-6: one long array made every repair and `verify` fail](mongodb/long-array-blocked-repairs.md)
- [ROW-23: a lookup through `mongos` found nothing after `dropDatabase`](mongodb/lookup-after-drop-database.md)
- [LIMIT-2: a pushed condition replaced a lookup's keys](mongodb/lookup-filter.md)
- [STOP-8 and LIMIT-7: a document that had no snapshot stopped its source](mongodb/no-snapshot-at-position.md)
- [A post-image gave a `JSON` column an old field order in a late log](mongodb/post-image-field-order-in-a-late-log.md) *(superseded)*
- [A post-image can have another field order than its document (fixed within the server's history)](mongodb/post-image-field-order.md) *(superseded in part)*
- [A post-image has a moved field twice, which gave a column its old value](mongodb/post-image-has-a-moved-field-twice.md)
- [After `removeShard`, each commit took 10 s to appear](mongodb/removed-shard.md)
- [A shard that was restored before its migration committed lost the chunk unnoticed](mongodb/restore-before-a-migration-commits.md) *(superseded in part)*
- [ROW-35: the restore of one MongoDB shard could go unnoticed](mongodb/restore-of-one-shard.md) *(superseded in part)*
- [DATA-22: a restore was missed while a migration's donor was suspended](mongodb/restore-while-a-donor-is-suspended.md)
- [A restored MongoDB shard could lose a migrated chunk unnoticed](mongodb/restored-shard-loses-migrated-chunk.md) *(superseded in part)*
- [A session on a sharded MongoDB started by reading up to 300 s of the oplog again](mongodb/session-start-rereads-oplog.md)
- [Planning visited MongoDB's shards one by one](mongodb/shards-planned-one-by-one.md)
- [A stuck two-phase commit in another database holds a sharded source (open)](mongodb/stuck-two-phase-commit.md)
- [Truncating an array with an empty name set another MongoDB column to NULL](mongodb/truncated-array-with-empty-name.md)
- [Adding a view hid the restore of a MongoDB shard](mongodb/view-edit-hides-shard-restore.md)
- [ROW-10 again: a late member was elected by voters with empty disks](mongodb/voters-with-empty-disks.md)

## mysql

- [DATA-9: a MySQL 9.6 replica of an older primary lost cascaded changes](mysql/cascade-on-replica.md)
- [DATA-8: capture stayed on the old server when the URL moved to a copy of its disk](mysql/disk-copy.md)
- [MariaDB with `encrypt_binlog` was repaired in a loop](mysql/encrypted-mariadb-log.md)
- [DATA-6: a failover replayed a replica's old transaction over newer rows](mysql/errant-transaction.md)
- [A column that was dropped and added again elsewhere shifted the captured ones](mysql/moved-column.md)
- [MySQL and Iceberg: cases from other tools' bug reports](mysql/public-reports.md) *(superseded in part)*
- [DATA-7: a reset of the binary log lost commits while the view was fresh](mysql/reset-binary-log.md)
- [MySQL: statements that the log reader misclassified](mysql/statements-in-comments.md)
- [A switchover made wait_for return early, and its reversal lost commits](mysql/switchover.md)
- [The scan of InnoDB's table ids stopped a MySQL source](mysql/table-id-scan-stopped-the-source.md)
- [OTHER-4: plain InnoDB tables were refused for their options](mysql/table-options-were-refused.md)
- [LEAK-5: MySQL's default allowed plaintext and verified no certificate](mysql/tls-default.md)
- [DATA-22: a TRUNCATE under sql_log_bin = 0 was missed](mysql/unlogged-truncate.md)

## operations

- [`drop --abandon-source` for one dead shard abandoned all shards](operations/abandon-source-with-live-shards.md)
- [`apply` ignored users and secrets, and exited with 0](operations/apply-ignored-users-and-secrets.md)
- [`check` passed files that `run` refused](operations/check-passes-what-run-refuses.md)
- [HANG-12: Commands knew only the views of the file](operations/commands-know-only-the-file.md)
- [The delayed write of one apply undid a later one](operations/delayed-apply-undoes-later-apply.md)
- [`drop` found nothing once the metadata was lost](operations/drop-after-lost-metadata.md)
- [`drop --view` of a view with `served = false` promised a reload, and did nothing](operations/drop-of-an-unserved-view.md)
- [`drop` released no slot on a full disk](operations/drop-on-a-full-disk.md)
- [STOP-32 and LIMIT-1: the digests of a table's section covered too little, and too much](operations/edits-of-table-sections.md)
- [On a full volume, a stopped view was `lagging` without a message](operations/full-disk-without-a-cause.md)
- [Gaps in secret files and in the comparison of settings](operations/gaps-in-secret-files-and-the-settings-check.md)
- [ANS-7: /health/fresh ignored a gateway that failed every query](operations/health-of-a-failing-gateway.md)
- [`init` wrote an invalid view, and left an incomplete file](operations/init-invalid-view-and-incomplete-file.md)
- [`init` named a view like a catalog table](operations/init-names-a-view-like-a-catalog-table.md)
- [An interrupted `drop` left a moved shard's publication](operations/interrupted-drop-keeps-a-publication.md)
- [After an upgrade, a quiet view's lag was the Unix time](operations/lag-of-first-version-after-upgrade.md)
- [`drop` of a lost pipeline stopped at the first unreachable source](operations/lost-pipeline-with-an-unreachable-source.md)
- [A reload is reported as refused although it was applied](operations/lost-reply-refuses-applied-file.md)
- [A blocked coordinator kept reporting `fresh` to Prometheus](operations/metrics-repeat-an-old-sample.md)
- [ROW-20 and STOP-17: plans and chunks from format 1 without error columns](operations/migrated-plan-without-error-columns.md)
- [The nodes of `crossfeed run` imported the user's files](operations/nodes-import-from-the-working-directory.md)
- [Each process had a query budget of its own](operations/one-query-budget-for-all-processes.md) *(superseded in part)*
- [SEC-9: rows travelled unencrypted off loopback by default](operations/plaintext-off-loopback.md)
- [A slow metadata store stopped a capture that has a query budget](operations/query-budget-without-writes-from-capture.md)
- [A view whose SQL is now refused kept publishing wrong rows](operations/refused-view-kept-its-old-plan.md)
- [`status` showed a removed shard's capture as missing](operations/removed-capture-shown-as-missing.md)
- [LIMIT-4: SIGHUP with an unedited older file undid a later apply](operations/sighup-reverts-applied-revision.md)
- [QUERY-11, OTHER-5, OTHER-6: a false "has stopped", hidden figures, and a key that `drop` left](operations/small-faults-of-status-and-drop.md)
- [ANS-9: the status was wrong after a restart or pause of the coordinator](operations/status-after-coordinator-faults.md)
- [SEC-7: the status endpoint showed source values to any machine](operations/status-endpoint.md)
- [LEAK-5: the status page showed anyone the causes that gateways hide](operations/status-page-had-no-login.md)
- [Two coordinators passed `/health/active`](operations/two-coordinators-report-active.md)
- [A stored plan lacked the error columns of a fix](operations/upgrade-adds-error-columns.md)
- [An upgrade kept a wrong plan over JSON in a text column](operations/upgrade-keeps-json-text-plan.md)
- [A view stayed stopped after the upgrade that fixed its stop](operations/upgrade-keeps-unneeded-error.md)
- [One unreachable source delayed an upgrade by a timeout for each view](operations/upgrade-with-unreachable-source.md)
- [An upgraded view was fresh with the rows of an earlier release](operations/upgraded-views-were-fresh-with-old-rows.md) *(superseded in part)*
- [DATA-22: wrong rows of earlier releases survived an upgrade](operations/wrong-values-survived-an-upgrade.md)

## planner

- [An aggregate of an outer column was computed in the subquery](planner/aggregate-of-outer-columns.md)
- [An as-of subquery trusted any cast to keep the order, and moments overflowed](planner/as-of-casts-and-large-moments.md)
- [A cast to a bare `numeric` or `float` lost digits in a view](planner/bare-numeric-and-float-casts.md)
- [ROW-2: branches were cast twice](planner/branch-types.md)
- [A choice among `char(n)` values had one length](planner/char-padding.md)
- [A union of a `char(n)` choice and text was refused](planner/char-union-with-text.md)
- [Errors under the clock and in range joins, and types lost between layers](planner/clock-dialect-and-range-review.md) *(superseded in part)*
- [A join key with columns of two tables (STOP-4, STOP-26)](planner/composite-join-keys.md)
- [Elements of a computed array compared as plain text](planner/computed-list-loses-source-type.md)
- [A filter made a dimension an ordinary input](planner/filter-demotes-dimension.md)
- [DATA-3: `FILTER` was ignored for a constant argument](planner/filter-of-a-constant.md)
- [`HAVING` read a column where DuckDB reads the alias](planner/having-alias-shadows-group-key.md)
- [A join on `tenant_id` alone ran first, and stored a product](planner/join-on-partial-key.md)
- [`->` with a wildcard path was refused](planner/json-arrow-wildcard.md)
- [Conversions of JSON changed numbers](planner/json-conversions.md)
- [A JSON key from a column was refused as a computed constant](planner/json-key-from-a-column.md) *(superseded in part)*
- [A lambda that returns a plain `numeric` column was refused](planner/lambda-returns-numeric.md)
- [A string literal was rounded to the scale of a `DECIMAL` beside it](planner/literals-beside-a-decimal.md)
- [A search of a map compared a `citext` by its bytes](planner/map-search-ignores-source-type.md)
- [DATA-1, DATA-2: views missed a value that an enum had gained](planner/new-enum-values.md)
- [A subquery could not name an outer table that is called like its own column](planner/outer-table-named-like-inner-column.md)
- [An error in a partition key was hidden if the key was only a condition](planner/partition-key-as-a-condition.md)
- [A comparison of plain text beside a nested enum or citext was refused](planner/plain-field-beside-a-source-type.md)
- [Range joins multiplied if their date came from a dimension](planner/range-join-through-dimension.md)
- [A median, a default or a recursion was rounded after a cast to `numeric`](planner/rounded-casts-to-numeric.md)
- [DATA-21: text was rounded beside a `DECIMAL`, and the collation `C` folded all letters](planner/rounded-text-and-ascii-case.md)
- [Solving a difference from the clock dropped its failures](planner/solved-clock-differences.md)
- [A string literal beside a column stopped the view](planner/string-literal-in-macro.md)
- [A text column beside an integer is rounded](planner/text-beside-an-integer.md)
- [DATA-13: a reader of a view had other winners of ties than the view](planner/ties-in-a-view-that-others-read.md)
- [A union of two enums kept its order after one gained a label](planner/union-of-equal-enums.md)

## postgres

- [An aborted or open `ALTER COLUMN` hid the rows of an attached partition](postgres/aborted-ddl-hides-attachment.md)
- [ROW-3: attaching a partitioned table loses its rows](postgres/attach-subpartitioned-table.md)
- [A partition that was attached just before a crash of the source was never read](postgres/attachment-before-crash.md)
- [A `bpchar` without a length lost its trailing spaces](postgres/bpchar-padding.md)
- [An open bulk load counted as harmful DDL](postgres/bulk-load-counted-as-ddl.md)
- [A standby that has caught up is not awaited while views are being created, so a failover removes served rows](postgres/caught-up-standby-was-not-awaited.md)
- [ROW-6: a repair in a LATIN1 database deletes rows](postgres/checksums-in-parallel-workers.md)
- [A commit was served before its synchronous standby had confirmed it](postgres/commit-served-before-its-synchronous-standby.md)
- [A view never loaded at a connection limit if the URL listed a standby](postgres/connection-limit-with-several-hosts.md)
- [Through a connection pooler, settings reached other clients and slots leaked](postgres/connection-poolers.md)
- [A dropped sibling deleted rows of a newly attached default partition](postgres/default-partition-read.md)
- [STOP-7: a lock on one table kept a new enum value from being recorded](postgres/describe-locked-table.md)
- [Dropping an unused column that the file declares stopped its table](postgres/dropped-declared-column.md)
- [STOP-2: an empty `tsquery` stopped its shard](postgres/empty-tsquery.md)
- [STOP-31: a key with a domain over an enum never loaded](postgres/enum-domain-key.md)
- [A failover to a late standby removed served rows](postgres/failover-to-a-late-standby.md) *(superseded in part)*
- [ROW-41: a PostgreSQL failover loses published commits](postgres/failover.md) *(superseded)*
- [A fenced capture could narrow the publication's row filter](postgres/fenced-filter.md)
- [A filter change during `VACUUM` repairs the table's existing views](postgres/filter-change-during-vacuum.md)
- [A publication's filter followed a renamed column](postgres/filter-follows-renamed-column.md)
- [ROW-16: a partition's filter hides changes from its parent](postgres/filter-on-partition.md)
- [A former inheritance child stayed in the publication](postgres/former-child-stays-published.md)
- [A former primary that was removed from a URL kept its slot](postgres/former-primary-keeps-a-slot.md)
- [A former primary was followed as fresh](postgres/former-primary-was-followed-as-fresh.md) *(superseded in part)*
- [Views were repaired from a former primary that had returned](postgres/former-primary.md)
- [A column that only a partition generates was NULL in views](postgres/generated-partition-column.md)
- [ROW-18: a grandchild joins a tree without a layout](postgres/grandchild-without-layout.md)
- [LIMIT-12: harmless PostgreSQL DDL causes a comparison](postgres/harmless-ddl.md)
- [A nondeterministic collation had DuckDB's weights, not the server's](postgres/icu-versions.md)
- [A late log's delay counted twice for a partitioned table](postgres/idle-log-is-no-pause.md)
- [DATA-4: DDL that was logged but not yet visible](postgres/invisible-ddl.md)
- [PostgreSQL leads that were ruled out](postgres/leads-postgres.md)
- [Each locked former child held the shard for 5 seconds](postgres/locked-former-children.md)
- [A new inheritance child under `CREATE INDEX` held its shard for 10 s](postgres/locked-new-child.md)
- [A locked partition kept its filter while its parent was captured](postgres/locked-partition-filter.md)
- [The repair of a locked table blocked the scans of all other tables](postgres/locked-repair-blocks-other-tables.md)
- [The scan of a locked table ended capture's session every 6 s](postgres/locked-scan-reconnects.md)
- [A locked table delayed the lookups of other tables](postgres/locked-table-delays-lookups.md)
- [A lookup missed the rows of a writer from before its table was published](postgres/lookup-misses-earlier-writer.md)
- [A lookup was planned with constraints and children that its snapshot lacked](postgres/lookup-planned-with-later-catalog.md)
- [A lookup was pruned by bounds that were newer than its snapshot](postgres/lookup-pruned-by-later-bounds.md)
- [STOP-6: one table without a privilege stopped its shard](postgres/missing-privilege.md)
- [Recovering moved rows took two spare connections](postgres/moved-rows-connections.md)
- [Empty vectors and temporary functions repaired a table](postgres/needless-repairs-of-opaque-values.md)
- [STOP-2: an array of a type without a binary format ended the log](postgres/nested-type-without-binary-format.md)
- [An open load of a new partition or child held the whole shard](postgres/open-load-of-new-partition.md)
- [LIMIT-11: an open migration held a whole PostgreSQL shard](postgres/open-migration.md)
- [An open GRANT on a schema held all of its tables](postgres/open-schema-grant.md)
- [DATA-5: capture's own outage counted as a standby's delay](postgres/outage-counted-as-standby-delay.md)
- [ROW-5: a partition loaded during slot creation counts as empty](postgres/partition-loaded-during-slot-creation.md)
- [Publishing failed the updates of a new partition](postgres/partition-without-a-replica-identity.md)
- [A pending detachment failed every lookup](postgres/pending-detach-stops-lookups.md)
- [No repair started after `pg_upgrade` to PostgreSQL 18](postgres/pg-upgrade.md)
- [LEAK-5: a pooler that reports the server's PID was not recognized](postgres/pooler-with-the-real-pid.md)
- [On PostgreSQL 14, recurring attachments beside a large open transaction held the shard](postgres/postgres-14-attachments-restart-decoding.md)
- [PostgreSQL 14 sent no changes of a partition that was loaded and then attached](postgres/postgres-14-omits-attached-partition.md)
- [PostgreSQL 14 omitted a partition's changes after its detachment was rolled back](postgres/postgres-14-rolled-back-detach.md)
- [SEC-4: the publication failed the application's updates](postgres/publication-fails-updates.md)
- [STOP-9: a view change during `VACUUM` stopped the shard](postgres/publication-lock.md)
- [Scans and lookups read another table that had the name for a moment](postgres/reads-by-name.md)
- [A series of dropped partitions held its whole shard](postgres/recurring-partition-ddl.md)
- [A version had half of a transaction that swapped tables](postgres/rename-before-visible.md)
- [ROW-33: values kept their old text after a rename](postgres/renamed-objects.md)
- [The check for a restore deadlocked on a late log](postgres/restore-check-deadlock.md)
- [ROW-17: a restored snapshot went unnoticed](postgres/restored-snapshot.md)
- [Versions showed a table while another one had its name](postgres/reverted-rename.md)
- [ROW-4: a rollback to a savepoint drops a Relation message](postgres/savepoint-drops-relation-message.md)
- [Repeated grants on a schema kept a late log from every checkpoint](postgres/schema-grants-with-late-log.md)
- [A second TRUNCATE made the first look like a rewrite](postgres/second-truncation-looks-like-a-rewrite.md)
- [STOP-25: resumption needed two WAL senders](postgres/second-wal-sender.md)
- [PostgreSQL: wrong results found by a second reading](postgres/silent-errors.md)
- [A silent PostgreSQL was noticed late while its log was polled](postgres/silent-while-polling.md)
- [DATA-16: the wait for a standby split a backlog that had to be one version](postgres/split-unobserved-backlog.md)
- [The timeout for a late standby did not bound the delay](postgres/standby-timeout-did-not-bound-the-delay.md) *(superseded in part)*
- [A subpartition that was loaded while its table was published counted as empty](postgres/subpartition-while-published.md)
- [SEC-1: capture became the synchronous standby](postgres/synchronous-standby.md)
- [ROW-34: a partition that joined and left between two catalog readings](postgres/transient-partition.md)
- [TRUNCATE hid an only child that joined and left](postgres/truncate-hides-an-only-child.md)
- [An enum in a schema without `USAGE` stopped attachments and lookups](postgres/type-in-unusable-schema.md)
- [A change to a detached table repaired every partitioned table of its shard](postgres/unknown-relation-repairs.md)
- [DATA-18: a failover behind one host name removed served rows](postgres/unlisted-standbys-were-not-awaited.md)
- [A write to an unread published table waited for any table's lock](postgres/unread-table-waits-for-lock.md)
- [A rebuild waits while an unused column differs between shards](postgres/unused-column-differs-between-shards.md)
- [After an upgrade, a partition with rows still counted as empty](postgres/upgrade-partition-counts-as-empty.md)
- [An unchanged filter counted as insufficient after an upgrade](postgres/upgraded-filter-during-vacuum.md)
- [Behind one host name, `wait_for` followed the former primary](postgres/wait-for-behind-one-host-name.md)
- [DATA-19: `wait_for` returned without a commit on the new primary](postgres/wait-for-followed-a-former-primary.md)
- [ROW-31: `xml` had other text in the log than in a scan](postgres/xml-text.md)

## serving

- [MEMORY-5: abandoned resumptions filled the connections](serving/abandoned-resumptions.md)
- [ANS-20: a stopped view reported an age of decades](serving/age-of-stopped-view.md)
- [MEMORY-3: a query with LIMIT 5 took a reader to 5 GB](serving/batch-of-one-long-value.md)
- [ANS-3: the retry of a canceled FETCH skipped rows](serving/canceled-fetch.md)
- [A review of the change log and of the search for the first groups found no wrong row](serving/change-log-and-top-groups-review.md)
- [LEAK-2: A changed row filter showed hidden rows after a rollback, or denied its view for good](serving/changed-row-filters.md)
- [Results and formatting functions lacked the padding of `char(n)`](serving/char-padding-on-read.md)
- [Patterns in queries did not see the padding of `char(n)`](serving/char-patterns-in-queries.md) *(superseded in part)*
- [A client's file error restarted the gateway's PostgreSQL](serving/client-file-error-restarts-postgres.md)
- [After the clock steps forward, a view that is 13 s behind is `fresh` with a lag of 0](serving/clock-step-hid-a-backlog.md)
- [The text 'today' became a date](serving/clock-word-as-text.md)
- [ANS-24: a computed `now` had the statement's time](serving/computed-clock-word.md)
- [Concurrent joins fail with 53200 instead of waiting (open)](serving/concurrent-joins-exceed-budget.md)
- [A restarted gateway answered from an earlier version](serving/confirmation-barrier.md)
- [ANS-18: state that outlives a statement differed from PostgreSQL's](serving/connection-state.md)
- [Three harmless statements fail with 0A000](serving/conservative-cursor-and-escape-refusals.md)
- [ANS-17: a constant column became a literal](serving/constant-column-type.md)
- [STOP-35: valid queries with constant keys or an alias failed](serving/constant-keys-and-aliases.md)
- [A corrected cell error stalled the queries of every view](serving/corrected-error-stalls-gateway.md)
- [ANS-14: a subquery ran once for equal intervals](serving/correlated-equal-values.md)
- [A started cursor kept the earlier time zone](serving/cursor-after-set-time-zone.md)
- [QUERY-7: a transaction or a cursor took a later definition, dialect or search path](serving/cursor-took-later-settings.md)
- [A damaged relation cache file changed answers](serving/damaged-relation-cache-file.md)
- [A table scan still derived bounds from `date_sub`](serving/date-sub-bounds-in-scans.md)
- [DATA-17: a dbt seed cut text to its type's length](serving/dbt-seed-cut-text.md)
- [DATA-17: A dbt seed padded a bit string](serving/dbt-seed-padded-bits.md)
- [SEC-2: deeply nested JSON ended a gateway or every replica](serving/deep-json.md)
- [STOP-19: a deleted cache directory stopped a gateway's views](serving/deleted-cache.md)
- [ANS-12: DISTINCT ON dropped the rows of unnest](serving/distinct-on-unnest.md)
- [STOP-27: a mostly NULL text column ended the session](serving/empty-text-column.md)
- [STOP-15: a new enum value broke prepared statements](serving/enum-oids.md)
- [Equal keys of `ROLLUP` shared one value](serving/equal-keys-of-grouping-sets.md)
- [A zero lost its sign, and a chain began without a transaction](serving/equal-values-in-queries.md)
- [Queries failed in an expression that their guard excludes](serving/excluded-operands-in-queries.md)
- [STOP-29: functions in the gateway's PostgreSQL, and planning, ignored statement_timeout](serving/fallback-timeout.md)
- [Row filters, resumptions and names in SQL definitions](serving/filters-and-resumptions.md)
- [A JSON path that DuckDB folds passed the depth guard](serving/folded-json-path.md)
- [STOP-5: a full disk failed every query, and ended a restarted gateway](serving/full-disk-gateway.md)
- [SEC-8: scalar functions had only a deny list](serving/function-allow-list.md)
- [Three leads about the gateway](serving/gateway-leads.md)
- [A gateway could not start while a replaced build was a donor](serving/gateway-start-with-a-replaced-origin-build.md)
- [STOP-35: a cast failed in a group that HAVING removes](serving/having-on-keys.md)
- [A condition of HAVING that query nodes applied split a group, or failed](serving/having-pushdown-regressions.md)
- [LEAK-3: one call that built huge values ended a reader](serving/huge-values-end-a-reader.md)
- [An idle cursor timed out while it moved to disk](serving/idle-cursor-timeout.md)
- [STOP-16: idle cursors held memory outside the limit](serving/idle-cursors.md)
- [MEMORY-2: idle transactions each kept a copy of a dimension](serving/idle-transactions-copy-dimensions.md)
- [ANS-19: the order of a sorted subquery was lost](serving/input-order.md)
- [ANS-4: least and greatest compared intervals by field](serving/interval-extremum.md)
- [A join failed if its key called a function of the gateway](serving/join-key-with-gateway-function.md)
- [Each killed private PostgreSQL leaked a System V segment](serving/leaked-system-v-segments.md)
- [`LIMIT` over a lateral call was wrong for some calls, and slow for the others](serving/limit-over-a-lateral-call.md)
- [MEMORY-6: loading a wide view passed the memory limit](serving/load-of-a-wide-view.md)
- [Long queries blocked every large query](serving/long-queries-block-large-class.md)
- [One view returned another's rows](serving/long-view-names.md)
- [MEMORY-1: query nodes passed their memory limit by half](serving/memory-past-the-limit.md)
- [LEAK-2: a row filter with a misspelled view name was ignored](serving/misspelled-row-filter.md)
- [NaN in a struct was sent as invalid JSON](serving/nested-nan-is-invalid-json.md)
- [A gateway denied a view that another had just created](serving/new-view-unknown-to-another-gateway.md)
- [ANS-15: a DECIMAL in a list truncated the other numerics](serving/numeric-list-comparison.md)
- [`AT TIME ZONE '+04'` had the wrong sign in a zone with that abbreviation](serving/offset-as-abbreviation.md)
- [STOP-28: one user held up another](serving/one-user-holds-up-another.md)
- [The elements of `unnest` on an unsorted view reached windows and aggregates out of order](serving/order-of-calls-on-a-view.md) *(superseded in part)*
- [A JDBC statement failed because a column's name held a parameter's value](serving/parameter-in-column-name.md)
- [A paused PostgreSQL process blocked a query beyond its timeout](serving/paused-private-postgres.md)
- [`percentile_disc(0.55)` returned the previous row](serving/percentile-disc-index.md)
- [ANS-16: ORDER BY #2 used the view's second column](serving/positional-sort-key.md)
- [A private PostgreSQL that was paused during its stop hung queries](serving/postgres-paused-during-its-stop.md)
- [ANS-2: a prepared statement returned values under other names](serving/prepared-statement-column-names.md)
- [STOP-14: drivers never prepared an invalidated statement again](serving/prepared-statement-recovery.md)
- [STOP-30: a query's thread at low priority stalled the gateway](serving/priority-inversion.md)
- [ANS-10: a flipped bit in the gateway's PostgreSQL changed answers](serving/private-postgres-checksums.md)
- [STOP-13: queries failed at the swap of an edit](serving/queries-fail-at-swap.md)
- [Queries that were right on release 0.4.0 failed after the fixes of source types](serving/queries-refused-for-source-types.md)
- [A constant that equals a key of `ROLLUP` became NULL](serving/query-constant-grouping-key.md) *(superseded in part)*
- [`string_agg(DISTINCT ...)` failed for an argument that can fail](serving/query-distinct-aggregate-of-a-fallible-argument.md)
- [`mode()` of `greatest` or `least` of constants fails](serving/query-mode-of-constants.md)
- [HANG-3: the query of a killed or paused reader was not repeated](serving/query-of-a-lost-reader.md)
- [DISTINCT ON and windows lost a sorted subquery's order](serving/query-order-in-windows-and-distinct-on.md)
- [ORDER BY and LIMIT shuffled the rows of a set-returning call](serving/query-order-of-set-returning-calls.md) *(superseded in part)*
- [GROUP BY and DISTINCT lost a sorted subquery's order](serving/query-order-through-groups.md)
- [A pattern on `lag` of a `char(n)` with a default was refused](serving/query-padding-of-lag-default.md)
- [A `RANGE` bound overflowed its key's integer type](serving/query-range-bound-overflow.md)
- [A subquery on the left of ANY or ALL of a computed array failed](serving/query-subquery-compared-with-an-array.md)
- [UNPIVOT of a checked call failed](serving/query-unpivot-of-a-checked-call.md)
- [A stable call of invalid constants failed in a branch that no row takes](serving/query-untaken-stable-call.md)
- [A RANGE frame of months had other rows than PostgreSQL's](serving/range-frame-of-months.md)
- [DATA-11: a read went back after a subscription](serving/read-went-back-after-a-subscription.md)
- [Three faults of reader processes and their shared state](serving/readers-and-shared-results.md)
- [STALL-5: one replica refused queries while the other was idle](serving/refusal-beside-an-idle-replica.md)
- [A removed view was still served at an earlier version](serving/removed-view-moves-backward.md)
- [STOP-1: renaming a view by case ended the gateways](serving/rename-by-case.md)
- [STOP-35: repeated arguments counted against the limit](serving/repeated-function-arguments.md)
- [ANS-1: copies of a subquery chose different tied rows](serving/repeated-subquery-ties.md)
- [After SET TimeZone, a repeated time literal had two values](serving/repeated-time-literal.md)
- [Reverting a rename by case hid the view until a restart](serving/reverted-rename-by-case.md)
- [A rollup ignored a condition that the kernel could not apply](serving/rollup-ignores-residual-condition.md)
- [A row filter on an array of an enum accepts an unknown label (open)](serving/row-filter-on-an-enum-array.md)
- [LEAK-1: row filters showed hidden rows](serving/row-filters-and-source-types.md)
- [QUERY-3: a saved `PIVOT` was stored as reading nothing](serving/saved-pivot-had-no-inputs.md)
- [QUERY-2: A saved query took its caller's column for a table's whole row](serving/saved-query-took-a-column-for-a-row.md)
- [QUERY-2: a saved query took a removed column from its caller](serving/saved-query-took-an-outer-column.md)
- [OTHER-3: a dbt seed with `10.00` failed](serving/seed-of-whole-decimals.md)
- [SEC-3: a series or a value outside the memory limit](serving/series-memory.md)
- [`generate_series(min(id), max(id))` failed above 100,000 values](serving/series-of-one-input-row.md)
- [`LIMIT` reads the whole of a large series (open)](serving/series-under-limit.md)
- [A gateway served a dropped pipeline's rows under the next one's positions](serving/serving-node-survives-drop.md)
- [STOP-37: a closed session left files, and TLS without its last message](serving/session-cleanup.md)
- [QUERY-1: a query in DuckDB's dialect took a plain `numeric`, an enum or `citext` for text](serving/source-types-in-duckdb-queries.md)
- [LEAK-4: the status tables showed a hidden view's name, and egress](serving/status-tables-showed-hidden-names.md)
- [ANS-11: two time zone databases](serving/time-zone-rules.md)
- [ANS-13: top rows omitted ties at zero](serving/top-rows-signed-zero.md)
- [The typed planner added and removed errors, and a cast returned other digits](serving/typed-plan-errors.md)
- [`stddev` of huge integers overflowed](serving/variance-of-huge-integers.md)
- [`var_pop` and `stddev_pop` of one NaN or infinity were 0](serving/variance-of-one-nan.md)
- [An aggregate evaluated `random()` several times for each row](serving/volatile-aggregate-inputs.md)
- [wait_for blocked after the gateway's clock stepped forward](serving/wait-for-after-a-clock-step.md)
- [wait_for returned without an appended shard's commits](serving/wait-for-appended-shard.md)
- [ANS-5: wait_for skipped views that were being loaded](serving/wait-for-loading-view.md)
- [ANS-6: wait_for compared positions of different logs](serving/wait-for-replaced-log.md)
- [STALL-4: scans that waited for memory starved lookups](serving/waiting-scans-starve-lookups.md)

## storage

- [ROW-11 and LIMIT-5: objects and metadata were assumed to belong together](storage/absent-storage-directory.md)
- [A backup that lacked only the last commits took readers back](storage/backup-of-the-last-commits.md) *(superseded in part)*
- [DATA-20: a restored backup of the objects took reads back, and repeated version numbers](storage/backup-of-the-objects-repeats-versions.md)
- [The documented backup of a pipeline with `extra_buckets` could not be restored](storage/backup-omits-extra-buckets.md)
- [Restores after writes that had no copy](storage/catalogs-without-a-copy.md)
- [A waiting two-phase commit stopped more than the commit](storage/commits-that-wait-for-a-store.md)
- [A deleted directory of the local object store stopped views until a restart](storage/deleted-object-directory.md)
- [A denied compaction of etcd was not reported](storage/denied-etcd-compaction.md)
- [An empty metadata file started a second pipeline](storage/empty-metadata-file.md)
- [A kill during the write of a record's copy lost the export](storage/kill-during-the-write-of-a-record-copy.md)
- [A lost object that only the exporter or a merge met started no rebuild](storage/lost-layer-in-export-or-merge.md)
- [A lost object that only capture or a gateway met was never recovered](storage/lost-layer-outside-the-workers.md)
- [An empty etcd or an unmounted volume started a second pipeline](storage/lost-pipeline-is-not-a-first-start.md)
- [A snapshot of etcd that lacked only a capture's or an export's writes counted as current](storage/metadata-backup-without-a-later-commit.md)
- [A flipped bit in the metadata file changed a stored plan](storage/metadata-file-without-checksums.md)
- [A flipped bit in the metadata file's log rolled the pipeline back](storage/metadata-log-rollback.md) *(superseded in part)*
- [Nodes that outlived the loss of etcd broke the next pipeline](storage/nodes-outlive-the-loss-of-etcd.md)
- [A local object with a bad sector never counted as lost](storage/object-with-an-io-error.md)
- [A paused process holds the metadata file's write lock (open)](storage/paused-writer-of-the-metadata-file.md)
- [A view that was removed during an outage of the object store kept its objects](storage/removed-view-leaks-objects.md)
- [The renewal of a lease confirmed a backup that lacked commits](storage/renewal-confirmed-a-backup.md)
- [A replaced machine took reads back, and its `drop` destroyed the running pipeline](storage/replaced-machine-uses-the-objects.md)
- [The detection of a restore failed queries during an outage, and missed the newest commits](storage/restore-detection-during-outages-and-stops.md) *(superseded in part)*
- [Open: `crossfeed restore` discards the served build of a view whose edit is unfinished](storage/restore-during-an-edit.md)
- [Open: `crossfeed restore` ends every subscriber's resumption](storage/restore-ends-resumption.md)
- [DATA-10, HANG-1: the restore of a running copy lost changes, crashed the coordinator, or failed](storage/restore-of-a-running-copy.md)
- [DATA-20: after its fix, a restored backup still took reads back in three ways](storage/restore-still-takes-reads-back.md)
- [A gateway continued its saved rows in the history of a restored backup](storage/restored-backup-repeats-manifest-names.md)
- [Leads about restored, copied, dropped and lost storage](storage/restored-etcd-and-copied-pipelines.md)
- [Restored metadata took readers back](storage/restored-metadata-starts-a-new-era.md) *(superseded in part)*
- [A malformed S3 endpoint crashed the exporter](storage/s3-malformed-endpoint.md)
- [A start without the storage volume creates a second pipeline](storage/unmounted-volume-starts-a-second-pipeline.md) *(superseded)*
- [STOP-18: one view's unreadable manifest stopped all views](storage/unreadable-manifest.md)

## testing

- [TEST-1 to TEST-3: fault checks that could not fail](testing/fault-checks.md)
- [TEST-4: with 0.6 cores, the fault tests never reached their first fault](testing/fault-tests-without-cpu.md)
- [Stalls, excess memory and stops of release 0.4.0 that stay open](testing/open-bugs-of-0-4-0.md)
- [Tests that read a replaced view, or a log that was being deleted](testing/tests-of-replaced-system-views.md)
- [The tests of stored formats failed on Debian 12's Python](testing/tests-on-python-3-11-2.md)

## valkey

- [An aborted Valkey migration left rows in the view, and its resumption lost rows](valkey/aborted-migration.md)
- [Capture counted for `min-replicas-to-write`](valkey/capture-counts-for-min-replicas-to-write.md) *(superseded in part)*
- [A Valkey cluster was refused while a slot was being imported](valkey/check-during-import.md)
- [Capture assigned a Valkey stream to the wrong database](valkey/database-from-an-earlier-fork.md)
- [DATA-22: a detached replica kept its primary's rows if its keys were written again](valkey/detached-replica-with-rewritten-keys.md)
- [ROW-24 again: a detached replica with slots inherited a stored copy](valkey/detached-replica-with-slots.md)
- [ROW-24: a detached replica inherited its primary's stored copy](valkey/detached-replica.md) *(superseded in part)*
- [ROW-25: a failed primary without slots was assumed to have no keys](valkey/failed-importer.md)
- [ROW-41: a Valkey failover takes published writes out of a view](valkey/failover-loses-writes.md) *(superseded)*
- [A Valkey failover removed served rows](valkey/failover-removes-served-rows.md) *(superseded in part)*
- [ANS-26: a replaced primary or a late replica looked `fresh`](valkey/fresh-without-evidence.md)
- [Held Valkey writes were published just before a failover](valkey/held-writes-published-before-a-failover.md)
- [An imported copy replaced a key that had changed its type](valkey/imported-copy-of-retyped-key.md)
- [Capture does not follow a Valkey cluster's failover while the URL's first host is cut off from the bus](valkey/isolated-first-cluster-host.md)
- [An isolated Sentinel was trusted](valkey/isolated-sentinel.md)
- [STOP-22: a key on two nodes stopped a Valkey cluster's source](valkey/key-on-two-nodes.md)
- [DATA-22: a late `HPERSIST` made a field NULL through a Redis replica's URL](valkey/late-hpersist-on-a-redis-replica.md)
- [A late Valkey replica reverted rows after a failover that had lost nothing](valkey/late-replica-after-a-failover.md) *(superseded)*
- [A late Valkey replica was scanned after a failover](valkey/late-replica-is-scanned-after-a-failover.md) *(superseded in part)*
- [A Valkey migration could split a transaction](valkey/migration-splits-transaction.md)
- [SEC-5: capture counted for `min-replicas-to-write`](valkey/min-replicas.md) *(superseded in part)*
- [A Valkey view publishes the writes of a primary on a partition's minority side](valkey/minority-side-writes-were-published.md)
- [Views stay on a Valkey cluster's former primary after a takeover, as `fresh`](valkey/missed-cluster-takeover.md)
- [ROW-39: a module's command could change a key unseen](valkey/module-commands.md)
- [The fix of ROW-29 left a stored key `-0.0` for good](valkey/negative-zero-upgrade.md)
- [Versions lacked the keys that Redis's `CLUSTER MIGRATION` had moved](valkey/redis-atomic-migration-lost-rows.md)
- [A reloaded view came from capture's copy of Valkey](valkey/reload-read-own-copy.md)
- [ROW-7: a removed Valkey node was taken for the cluster](valkey/removed-seed-node.md)
- [ROW-21: a repair of Valkey compared the view with capture's own copy](valkey/repair-read-own-copy.md)
- [Repeated slot migrations with kills of capture](valkey/repeated-migrations.md)
- [A Valkey replica that restarted from an older RDB reverted rows](valkey/replica-behind-the-position.md)
- [A Valkey cluster's replica stays bypassed after it has caught up, and a failover removes served rows](valkey/replica-stayed-bypassed.md)
- [Replicas behind one address counted as one](valkey/replicas-behind-one-address.md)
- [STOP-21: resharding restarted a scan for each slot](valkey/reshard-rescans.md)
- [A restarted Valkey replica was scanned while it was late](valkey/restarted-replica-is-scanned-while-late.md) *(superseded in part)*
- [STOP-23: capture stayed on the old primary until a failover had ended](valkey/sentinel-old-address.md)
- [The fix of ROW-9 ignored an edit of `sentinel_service`](valkey/sentinel-service-edit.md)
- [Capture reads one Valkey cluster node for all primaries, and serves a third of the rows](valkey/shared-cluster-host-name.md)
- [A slow Valkey replica reverted rows after 25 s](valkey/slow-replica-reverts-rows.md)
- [ROW-9: a stale Sentinel sent capture back to the old primary](valkey/stale-sentinel.md)
- [DATA-18: without Sentinel or a cluster, no Valkey replica was awaited](valkey/standalone-replicas-were-not-awaited.md)
- [A Sentinel failover to a replica with `replica-announced no` removes served rows](valkey/unannounced-replica-was-not-awaited.md)
- [The uncounted stream could crash Valkey](valkey/uncounted-stream-crashes-the-server.md)
- [After a Valkey promotion behind one host name, capture stays on the former primary, and the view is `fresh`](valkey/url-moved-to-a-promoted-replica.md)
- [`verify` rejected a right view after a `MIGRATE` had timed out](valkey/verify-after-migrate-timeout.md)
- [`wait_for` returns without the caller's write just after a Sentinel failover](valkey/wait-for-after-a-sentinel-failover.md)
- [`wait_for` returned before the write while a Valkey replica's lag was unknown](valkey/wait-for-returns-before-the-write.md)
- [DATA-22: another attempt to keep capture out of `min-replicas-to-write`](valkey/write-quorum-without-acknowledgements.md)

## verify

- [The fallback of `verify` rejected right views, or did not finish](verify/fallback-for-failures.md)
- [Three false differences of `verify`](verify/false-differences.md)
- [`verify` accepted a wrong keyless count that concurrent writes could explain](verify/keyless-count-under-writes.md) *(superseded in part)*
- [`verify` failed on right keyless tables that the release verified](verify/keyless-table-without-a-replay.md)
- [`verify --repair` during a rebuild left the rows wrong](verify/repair-during-rebuild.md)
- [`verify --repair` waited for good, and skipped the later views](verify/repair-hangs-on-blocked-successor.md)
- [`verify --repair` waited without bound for an unreachable source](verify/repair-waits-for-an-unreachable-source.md)
- [`verify` skipped a stored row that fails the pre-filter](verify/stored-row-fails-the-prefilter.md)
- [`verify` chose other rows among ties](verify/ties-in-verify.md)
- [`verify` accepted a Valkey row with a missing or an extra field](verify/valkey-field-that-one-side-lacks.md)
- [`verify` accepted two kinds of wrong row](verify/verify-accepts-wrong-rows.md) *(superseded in part)*
- [`verify` failed after DDL on a column that the view does not use](verify/verify-after-unused-column-ddl.md)
- [A second `verify` during a repair said that the view had no published version](verify/verify-during-a-rebuild.md)
- [ANS-21, ANS-22 and STOP-36: `verify` rejected correct views](verify/verify-of-correct-views.md)
- [`verify` skips a stored row that fails the pre-filter](verify/verify-of-filtered-rows.md) *(superseded)*
- [`verify` runs out of memory on large sums of floats](verify/verify-of-float-sums.md)
- [`verify` called a view wrong while a duplicate key held its table](verify/verify-of-held-table.md)
- [`verify` accepted any count of a keyless row that was being written](verify/verify-of-keyless-counts.md) *(superseded)*
- [`verify` never finished with 250 ms of latency to S3](verify/verify-with-store-latency.md)
- [`verify` did not finish at an unknown time zone that the view does not need](verify/verify-with-unknown-time-zone.md)
- [`verify` accepted a wrong Valkey counter that equaled one read](verify/wrong-valkey-counter-equals-a-read.md) *(superseded in part)*

## warehouses

- [One busy ClickHouse Log table held its joins](warehouses/busy-log-table-held-its-joins.md)
- [STOP-33: `DateTime64(7)` and `DateTime64(8)` outside 1677 to 2262](warehouses/clickhouse-datetime64-range.md)
- [ROW-22: a ClickHouse Decimal beyond its precision counted as 0](warehouses/clickhouse-decimal-overflow.md)
- [A ClickHouse enum label that is not UTF-8 ended `crossfeed run`](warehouses/clickhouse-enum-label-not-utf8.md)
- [ROW-29: equal float keys were in different ClickHouse buckets](warehouses/clickhouse-float-keys.md)
- [ClickHouse row hashes were compared across different columns](warehouses/clickhouse-hash-inputs.md)
- [ROW-36: a ClickHouse poll could reach a late replica](warehouses/clickhouse-late-replica.md)
- [A pending ClickHouse mutation of one table stopped every view of the source](warehouses/clickhouse-pending-mutation-stopped-the-source.md)
- [A ClickHouse pre-filter on a nullable enum lost rows](warehouses/clickhouse-prefilter-lost-enum-rows.md)
- [A ClickHouse pre-filter served rows that `FINAL` had replaced](warehouses/clickhouse-prefilter-returned-replaced-rows.md)
- [ClickHouse replicas passed as shards at the first start after an upgrade](warehouses/clickhouse-replicas-at-first-start.md)
- [A ClickHouse table that changes back hides its change from a poll](warehouses/clickhouse-table-changes-back-first-attempt.md) *(superseded)*
- [A ClickHouse table that changed back hid its change from a poll](warehouses/clickhouse-table-changes-back.md) *(superseded in part)*
- [ROW-37: a ClickHouse poll joined states that never coexisted](warehouses/clickhouse-tables-read-in-turn.md)
- [A ClickHouse profile with `read_overflow_mode = 'break'` gave a wrong view](warehouses/clickhouse-truncated-scan.md)
- [A copied ClickHouse join started at an unaligned poll](warehouses/copied-join-starts-at-an-unaligned-poll.md)
- [A stored decimal that did not fit its Delta column became another number](warehouses/decimal-rescale-wrapped.md)
- [ROW-38: two assumptions of the Delta reader](warehouses/delta-assumptions.md)
- [A timestamp beyond the year 9999 in a Delta checkpoint ended capture at every start](warehouses/delta-checkpoint-extreme-statistics.md)
- [An edit to another Delta table lowers a view's position](warehouses/delta-edit-lowers-the-position.md) *(superseded)*
- [STOP-24: a hole in a Delta log looked like its end](warehouses/delta-log-hole.md)
- [Delta timestamp partitions from a writer outside UTC were shifted](warehouses/delta-partition-time-zone.md)
- [Delta statistics hid error cells from a pushed condition](warehouses/delta-pruning-skips-error-cells.md)
- [ROW-27: a recreated Delta table went back within one generation](warehouses/delta-recreated-table.md)
- [STOP-2: a retyped Delta column stopped its source](warehouses/delta-retyped-column.md)
- [The position of a view that was edited to another Delta table decreased](warehouses/delta-view-edited-to-another-table.md) *(superseded in part)*
- [DOC-2: the manual disagreed on dropped ClickHouse and Delta tables](warehouses/dropped-warehouse-tables.md)
- [A Delta view's generation differed from its export's, and fell after a cluster's upgrade](warehouses/generation-after-a-rename-or-an-upgrade.md)
- [Iceberg: the shortcut for compactions skipped changes](warehouses/iceberg-compaction-shortcut.md)
- [Many maps with a repeated key held up their source for minutes](warehouses/many-error-cells-stall-source.md)
- [STOP-2: a map with a repeated key stopped a Delta or ClickHouse source](warehouses/map-duplicate-key.md)
