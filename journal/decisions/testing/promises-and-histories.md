# The promises, and the histories that check them

Supersedes in part: [the audit](audit.md)

**Problem.** Groups, subscriptions, row filters, definitions in SQL, restores and zones came after the last list of promises. A model that had written none of the product listed
them again from the brief and the manual, and recorded histories of commit 058287c9 and its successors. The checks are in [Fault tests](../../../docs/internals/fault-tests.md#what-is-checked).

## The list

*None* means that no history under load and faults covers the promise. The tests beside it have a small size and chosen faults.

| Page | Promise | Check of a history |
|---|---|---|
| Brief | A version equals the join at its positions, with deletes and whole transactions | `exact_contents`, `one_version`, `exact_answers` |
| Brief | A commit appears once, and stays | `durability`, `exact_contents` |
| Brief | No position goes back, on any gateway | `monotonic_reads` |
| Brief | At most 60 s of lag; also with a late log, a fan-out or a query cap | `freshness`, `fault_effect`, `query_limits` |
| Brief | The views of an unreachable source stop, answer and warn, and others go on | `staleness` |
| Brief | No reload, and little egress for a recovery | `no_reload`, with analysts |
| Brief | 300 analysts get answers | `availability`, with analysts |
| README | Analysts' queries never reach a source | None. `query_limits` only bounds the requests |
| README | The same for MySQL and Iceberg; for ClickHouse | All of them with `--order-store` and `--rate-store`, in the second pass; none |
| README | One machine needs no other server | None. Every history here is of a cluster |
| Guarantees | A transaction is not served before its source shows it | None. The oracle has the writers' commits, not the time at which a source shows them |
| Guarantees | `verify` finds a change that its source did not log, and unlogged MySQL DDL of the columns or the key causes a repair | None |
| Guarantees | A gateway that cannot confirm its version returns an error | `monotonic_reads`, under partitions and pauses of gateways and etcd |
| Guarantees | `lag_seconds` is an upper bound, and `fresh` means under 10 s | `true_lag` |
| Guarantees | `wait_for` never returns early | `wait_for`, with analysts |
| Guarantees | The sources' logs are released | `log_release`, for PostgreSQL only |
| Guarantees | Nothing depends on a clock | The same checks, but only on separate machines, and not run here |
| Guarantees | No commit is served that a source's failover loses; a lost log is repaired in a new generation | None. `source_faults/test_source_faults`, `rebuild/test_repair_under_load` |
| Guarantees | What cannot be applied stops the view, and is never guessed | None. `pipeline/test_row_errors` |
| Guarantees | No position goes back across an edit | `monotonic_reads` with `--define-views`. The edit keeps the rows, so `rebuild/test_view_changes` has the rest |
| Export | Each table version is exact and in order, within 60 s | The first five checks, with `--export` |
| Groups | Views that are not `stale` have equal positions, and a rollup adds up | `common_positions`, `exact_contents`, with `--group` |
| Groups | The others go on while a view is added, edited or dropped | `freshness`, with `--group --define-views` |
| Groups | An unreachable source stops only its readers | `staleness`, with `--group` |
| Groups | So does an error or a repair; a sliced change; `align` | None. `rebuild/test_group_isolation`, `pipeline/test_sliced_fan_outs` |
| Subscriptions | The weights add up to the view at each version, netted and with removals first | `subscriptions` (new) |
| Subscriptions | `AFTER` resumes on any gateway, and after any restart | `subscriptions` |
| Subscriptions | No version waits for a subscriber | `freshness`, but no subscriber is slow |
| Subscriptions | A resumption is refused after expiry, a rebuild or another filter | None. `team/test_subscriptions` |
| Row filters | A subscriber gets exactly its filter's rows, also through query nodes and under changes of a dimension | `subscriptions` |
| Row filters | So does a query; hidden rows cause no error; a session ends with its right | None. `administration/test_row_filters` |
| Definitions | A statement takes effect on every gateway, and its view is exact | `definitions` (new), `exact_contents` |
| Definitions | Concurrent statements lose no view; saved queries | None. `team/test_definitions` |
| Restore | One etcd member may return with an old or empty disk | `old-disk:etcd`, `empty-disk:etcd` |
| Restore | After a restore or loss of all metadata, no read goes back and no table is read again | None. `runtime/test_restored_etcd`, `cli/test_restore` |
| Zones | Copies are in different zones, so the loss of one costs only a takeover | None. `coordinator/test_placement` has the placement, and nothing stops a whole zone |
| Cluster | A rolling restart fails no query | None. `runtime/test_rolling_restart` |

## Runs

One 32-core machine was shared with other work, so each run had 100,000 orders and 2,200 changes/s unless it says otherwise, and seed 1. They show correctness, and nothing about 40,000 changes/s.
**No run had a wrong row, a lost change or a position that went back.**

| Run | Faults | Load average; most steal | Result |
|---|---|---|---|
| The matrix with query nodes, export, `--group` and `--extra-views`, at 3,300 changes/s, in two runs | Its first 22 | 56 to 254; 26% | **Both failed** `freshness` and `recovery`. 117 samples and 52 of the export were exact |
| The same without `--extra-views`, with one MinIO node, in two runs | The other 64 but MinIO's | 52 to 160; 8% | Passed, with at most 7.7 s for a Crossfeed node. 117 and 57 samples |
| The same with four MinIO nodes | MinIO's 7 | 22 to 105; 10% | Passed, with at most 17.3 s |
| `--subscribers --define-views --group`, with query nodes and 50,000 orders | 18 | 22 to 105; 10% | **Failed** `definitions`, which was [a bug](../../bugs/serving/new-view-unknown-to-another-gateway.md). 98 resumptions were exact |
| The same after the fix | 18 | 17 to 115; 17% | **Failed** `durability`, because a final sample got the error 40001 below. 103 resumptions and 73 statements kept their promises |
| The same with the definer ending first, at 355b83ea | 18 | Not recorded | Passed, with 216 samples, 96 resumptions and 107 statements |
| `--phase backfill`, with 1.1M orders; with 100,000 | 1; 7 | 17 to 115; 17% | Passed. An earlier run of the second gave no result, as below |
| 10 analysts, with a silent PostgreSQL, a late MongoDB log, and kills | 5 | 17 to 115; 17% | Passed, with 25 answers and 382 calls of `wait_for` |

The first two runs missed the limit of 10 s five times. Versions took up to 5 s with no fault, so each run ended at its eleventh fault, when the lag stayed above 3 s for 180 s. They were not repeated.

| Fault | Lag (s) | Load average | Most steal |
|---|---|---|---|
| `empty-disk:coordinator` | 10.8 | 93 to 254 | 6% |
| `drop-sent:compactor`; `pause:coordinator` | 10.7; 15.1 | 150 to 180 | 8% |
| `pause:compactor`; `partition:capture-erp` | 12.3; 12.8 | 160 to 206 | 24% |

While views were being dropped or edited, 3 samples of another view failed with 40001, "a view was redefined before this transaction changed its dialect". The sampler changes its dialect within a transaction,
and the product then requires every view of the snapshot to exist, not only those that are read. That is still so. The definer now ends before the final samples, as the load does.

## A fault during the backfill

A backfill of 1.1M orders had ended before its fault. More orders only move that race, so the proxies now limit the scans to one byte for each row and second until the fault begins.
A small table is then one chunk, whose progress stays at 0 rows, and one run waited for rows until the backfill had ended. The runner now also accepts the capture's wait for a chunk.

## Aimed cases

**[Parallel ranges of a PostgreSQL backlog](../postgres/backlog-server-time.md).** Capture was killed or paused nine times, for 450 MB of WAL each in one run and 1 GB in another. Transactions spanned the ranges, with
savepoints, two-phase commits, key updates, NULLs and values around the projection's limit of 255 bytes. Unused columns were dropped before used ones, and one transaction had 450,000 rows. During the catch-up, the first or last
copy of the slot was terminated, calls were canceled, capture was killed or paused, or PostgreSQL crashed. All 3,551 reads kept the invariant of the transfers, and the views equalled the source after every round, with no repair.
16 of the 18 backlogs had several copies. The other two, both in the first run, missed their faults.

**[A paused MinIO node](../storage/paused-node.md).** The test bed's small receive buffer hides the case that the large write is for, so it was removed. In five pauses of 60 s, a worker, the coordinator that sends the probes, a capture
or the exporter was killed, or a gateway lost its disk, so that a new process had to read from the blocked store. A pause of 6 s came in between. It passed: the views lagged by at most 25.3 s and the export by 41.1 s, and 55 resumptions were exact.
A late write from the paused node could replace a newer object only if names were reused. By the code, the copies of the metadata and of records get a new name each time.

## The second pass

After the release's last fixes, another model that had written none of the product compared the list with the README and the guarantees, and added four rows. Up to four clusters and the regression scripts
shared the machine. Sizes and seed are as above unless a row says otherwise. **No run had a wrong row, a lost change or a position that went back.**

| Run | Commit | Faults | Load average; most steal | Result |
|---|---|---|---|---|
| The matrix with query nodes, export, `--group` and `--extra-views`, in three runs | 242977bb | 93 | 9 to 109; 6% | Passed, with at most 7.9 s for a Crossfeed node, 15.4 s for MinIO and 23.9 s for the export. 180 samples and 81 of the export |
| `--subscribers --define-views --group`, with 50,000 orders | 242977bb | 18 | 19 to 187; 28% | Passed, with at most 8.6 s for a Crossfeed node. 200 samples, 113 resumptions and 70 statements |
| Paused MinIO nodes with the stock buffer, and a second fault | 242977bb | 11 | 19 to 187; 28% | Passed, with at most 27.2 s, and 33.4 s for the export |
| `--phase backfill` | 242977bb | 7 | 19 to 187; 28% | Passed |
| 10 analysts | 242977bb | 5 | 14 to 66; 14% | Passed, with 25 answers and 370 calls of `wait_for` |
| Parallel ranges of a PostgreSQL backlog, with seed 2 | 242977bb | 9 rounds | 14 to 66; 14% | All 2,662 reads kept the invariant, with no repair |
| MySQL and Iceberg, with `--subscribers --group` | 84d7d922 | 13 | 19 to 187; 28% | Passed, with at most 6.6 s for a Crossfeed node. 108 samples and 102 resumptions |
| Every seventh fault of the matrix, with the manual's command: 1M orders and 40,000 changes/s | 84d7d922 | 14 | 14 to 84; 14% | Passed, with at most 5.0 s for a Crossfeed node, 6.7 s for etcd and 27.5 s for the export. 31 samples and 14 of the export |

The whole matrix was not repeated at 84d7d922, which changes MySQL's layouts, collations, row filters and one read with `extra_buckets`. Its rate was 2,200 changes/s, so it does not replace the manual's figures for 40,000.

The 141 regression scripts of earlier bugs ran in full three times. Both failures were races in a script's set-up, before its first check.

| Commit | Passed | Failure |
|---|---|---|
| 242977bb | 140 | The deletion of a gateway's cache raised `FileNotFoundError`, because an exiting postmaster had unlinked its `postmaster.pid` first. So did 2 of 8 further runs. The script now ignores that error alone, and 16 of 16 passed |
| 84d7d922 | 140 | The script that truncates `pg_operator` found no data directory, because `crossfeed status` can succeed before a reader has created one. It now waits for the postmaster, and 8 of 8 passed |
| 84d7d922, with both scripts changed | 141 | None |
