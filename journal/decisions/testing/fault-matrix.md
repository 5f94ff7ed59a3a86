# The fault matrix after the correctness fixes

docs/internals/fault-tests.md has the steady phase at commit a1ce0f0: 92 of 93 faults kept their limit, and all 157 sampled versions and 74 of the export were exact.
The machine had no idle core for much of that time, so the runs had a raised scheduling priority.

The runs found [a coordinator that never returned to standby](../../bugs/cluster/deposed-coordinator-ignores-cancellation.md), and several causes of
[LIMIT-6](../../bugs/cluster/worker-on-a-slow-link.md).

LIMIT-6's run also has `pause:minio:90`, in which the export's lag reached 103 s and 83 s against 60. In the first, the exporter's write timed out, and
the checker's own Delta Lake client got no answer for 80 s. The views' lag was 40 s and 20 s. [The causes](../../bugs/export/during-a-minio-pause.md) were found later.

## The whole scenario

One run at 2877958 failed `freshness`, with 86.8 s against 5, and no other check. Versions kept up, with a reported lag of at most 9.4 s, but the checker's
reads queued behind the analysts', whose median was 23 s on gateways that used 1.6 cores each. Another fault run shared the machine for nine of its
thirteen minutes, but the queue also grew afterwards.

| Commit | The machine's load average | Lag of orders, median and maximum (s) | Result |
|---|---|---|---|
| 67e67a2 | 33 to 140 | 0.48, 7.2 | Failed `freshness` |
| afdb2f6 | about 120 | 1.77, 31.6 | Failed `freshness` and `staleness` |
| bc7f413 | about 15 | 0.45, 4.3 | Passed |

No fix lies behind the pass: only the other work on the machine had ended. Side by side with 150 clients, afdb2f6 and 67e67a2 answered 9.6 and 10.2, 9.7 and 9.4,
and 12.6 and 12.1 queries a second, so it is no regression. A query hands the interpreter's lock over hundreds of times, and on saturated cores each handover
waits. A gateway then falls below the scenario's 10 queries a second. The 86.8 s were a period in which no read met the client's timeout of 2 s.

## Other phases

At 67e67a2, with the matrix's options, a load average of up to 130, and a random 32 of the 63 faults of the first seven kinds each. Every sample was exact.

| Run | Misses of the limit of 10 s |
|---|---|
| `--phase compaction` | `drop-sent:capture-erp` 12.0 s. Every process's writes to MinIO had stalled from 6 s before the fault, probably on the shared disk |
| `--access prefilter` | `partition:capture-erp` 70.6 s, which was [a bug](../../bugs/cluster/postponed-lookups-after-a-takeover.md). `kill` and `empty-disk` of that capture 11.1 and 11.3 s, `partition:coordinator` 11.6 s, `drop-sent:worker` and `drop-received:exporter` 10.5 s. The lag reached 8.0 s with no fault |

At 91f1997, again beside other work, and with every sample exact:

| Run | Result |
|---|---|
| `--access prefilter`, the other 31 faults | Passed, with at most 9.7 s for a Crossfeed node |
| `--phase compaction`, the other 31 | Failed in `partition:worker`, with 22.7 s. Its ranges moved after 2.7 s, and then etcd and MinIO stalled too. Another program had just taken 40 GB of the machine's memory |
| `--phase backfill`, 42 of the 63, one run each | Passed. Twice the backfill of 1M orders ended before the fault, so the last 24 had 3M orders and 900,000 shipments |

## LIMIT-6's run with the original export client

At 18b076a, with a load average of about 40, it failed in one of 23 faults. `slow:coordinator` cost 10.9 s against 10: the standby took over after 5.5 s, and its first step
took 3.4 s. `slow-link:worker` cost 5.4 s, and during `pause:minio:90` the export lagged by 21.7 s. All 49 sampled versions and 24 of the export were exact.

## PostgreSQL's log 10 minutes late

One run of `crossfeed fault-test --order-rate 40000 delay-log:erp:600` at fc3c107, with a load average of 90 to 164 during the catch-up, failed `freshness`. The backlog of 20 GB of WAL took
92.3 s against 60, and MongoDB's lag reached 9.4 s against 5. All 52 sampled versions were exact. This is [LIMIT-14](../../bugs/cluster/throughput-short-of-the-lag-bound.md).

## 35 faults on one machine

Run B of [the audit](audit.md) at 099482e, with kills for its power losses, and further kills, pauses and partitions for its wrong clocks:

```sh
crossfeed fault-test --workers 6 --query-shards 2 --export --extra-views --duration 15 --orders 4000000 --shipments \
    1200000 --order-rate 40000 --shipment-rate 2000 --analysts 100 --mix fair --seed 35 kill:worker \
    partition:capture-warehouse pause:coordinator:30 kill:gateway drop-sent:worker kill:etcd kill:query \
    drop-received:coordinator pause:minio:30 kill:capture-erp kill:everything:5 pause:worker:30 partition:gateway \
    kill:exporter kill:third-of-workers drop-sent:minio partition:query kill:coordinator drop-received:capture-tms \
    pause:gateway:30 pause:query:30 cut:erp:65 partition:etcd kill:compactor partition:exporter \
    partition:third-of-workers drop-sent:query pause:capture-erp:30 partition:coordinator pause:exporter:30 \
    pause:minio:75 kill:capture-crm drop-received:query partition:worker kill:everything:5
```

It failed with one violation. The views kept every limit at 41,976 changes/s: at most 7.8 s for one Crossfeed node, and 20.4 s after the cut of PostgreSQL.
All 73 sampled versions and 35 of the export were exact. But after the last restart, at 14 million rows, the export lagged by 67.4 s against 60. By the history, the table was
12 s behind at the kill. The exporter had its lease 24 s after it, MinIO refused its first write at 26 s, and the views advanced from 33 s. The exporter chose the
version of second 40, and published it at 62 s. Those 22 s include loading the whole view and the row index, which grow with the view. That is throughput, so it
stays open: `test_successor_reads_only_the_changes_before_its_first_commit`.

## The matrix of release 0.1.0

The whole cluster ran on one 8-core machine, and the sources and their load on a second:

```sh
crossfeed fault-test --sources HOST:6000 --workers 3 --query-shards 2 --export --duration 15 \
    --orders 1000000 --shipments 300000 --order-rate 38000 --shipment-rate 2000 kill:worker pause:worker:30
```

Pauses lasted 30 s. Other faults lasted 15 s under steady load, and otherwise 10 s. The load reached 35,100 to 40,040 changes/s.
No check was violated.

Maximum lag in seconds, under steady load / during compaction / with `--access prefilter`:

| Target | `kill` | `pause` | `partition` | `drop-sent` | `drop-received` | `empty-disk` | `old-disk` |
|---|---|---|---|---|---|---|---|
| `coordinator` | 5.6 / 6.2 / 4.9 | 6.2 / 4.9 / 4.6 | 6.6 / 5.4 / 4.8 | 7.0 / 5.4 / 4.4 | 7.0 / 5.8 / 5.6 | 6.7 / 4.5 / 5.0 | 6.0 / 4.7 / 5.0 |
| `worker` | 3.1 / 1.8 / 1.4 | 4.8 / 4.2 / 4.0 | 4.1 / 4.8 / 4.3 | 4.4 / 5.0 / 5.1 | 4.7 / 5.3 / 5.1 | 4.4 / 2.2 / 2.0 | 2.1 / 1.5 / 2.0 |
| `capture-erp` | 5.8 / 4.2 / 6.9 | 5.5 / 4.5 / 6.9 | 4.9 / 5.0 / 8.0 | 5.1 / 5.4 / 8.1 | 5.5 / 5.1 / 8.3 | 4.2 / 5.1 / 7.8 | 5.9 / 5.3 / 7.1 |
| `compactor` | 1.3 / 1.2 / 1.8 | 1.4 / 1.2 / 1.6 | 1.4 / 1.7 / 1.7 | 1.4 / 1.3 / 1.6 | 1.5 / 1.4 / 1.5 | 1.4 / 1.4 / 1.3 | 1.4 / 1.3 / 1.7 |
| `gateway` | 1.8 / 1.1 / 1.4 | 3.6 / 2.9 / 3.4 | 3.0 / 2.9 / 3.3 | 3.1 / 3.0 / 3.1 | 3.1 / 3.2 / 2.8 | 1.7 / 1.4 / 1.7 | 1.7 / 1.3 / 1.6 |
| `query` | 1.8 / 1.3 / 1.6 | 1.5 / 1.3 / 1.6 | 1.4 / 2.0 / 1.6 | 1.6 / 1.1 / 1.6 | 1.7 / 1.2 / 1.7 | 1.8 / 1.2 / 1.7 | 1.7 / 1.1 / 1.6 |
| `exporter` | 1.9 / 1.3 / 1.8 | 2.0 / 1.2 / 1.8 | 1.8 / 1.2 / 1.7 | 2.0 / 1.1 / 1.6 | 2.4 / 1.0 / 1.5 | 1.9 / 1.1 / 1.5 | 1.7 / 1.1 / 2.2 |
| `etcd` (the leader) | 3.4 / 2.7 / 3.5 | 3.0 / 2.6 / 4.7 | 3.5 / 3.7 / 4.8 | 2.8 / 4.3 / 8.6 | 6.3 / 7.4 / 6.5 | 3.0 / 2.9 / 3.1 | 3.2 / 3.2 / 3.2 |
| `minio` | 1.6 / 1.4 / 2.1 | 16.9 / 13.4 / 17.4 | 13.8 / 5.8 / 5.2 | 4.4 / 7.5 / 6.5 | 7.7 / 7.5 / 7.0 | 1.9 / 1.4 / 2.5 | 1.9 / 1.4 / 2.7 |

`--access prefilter` maintains two views, and its figures are with query nodes, exporters or four MinIO nodes only where
those are the target. 8 cores are too few for all of them at once: a partitioned coordinator then costs **14.1 s**.
