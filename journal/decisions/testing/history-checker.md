# The history checker

> Superseded in part by [One scenario runner](scenario-runner.md).

## Problem

Unit tests show that each safeguard works alone. They do not show that the promises hold when a node fails at
an arbitrary moment. The checker had to judge that from outside, with no code of the pipeline.

## Design

The writers record each commit with the position that the store gave it. Readers record each SQL transaction
with its start and end. The checker compares the two afterwards.

| Question | Options | Choice |
|---|---|---|
| Contents | Fetch all rows of each version, or a checksum of sampled versions | Sampled checksums. One from-scratch join of an 87-million-change record takes about 5 s on 8 cores, and there are several versions a second. An incremental error stays until its row changes again, so later samples usually see it too. An error that is corrected between two samples is missed |
| Lag | Trust `lag_seconds`, or time each commit until a client sees it | Time each commit, on the client that fails over. `lag_seconds` is itself checked against that |
| Partitions on one machine | A proxy per link, or a packet filter | nftables in a private namespace, by the group id of each process. It needs no change of addresses, and can drop one direction |

Three planted bugs (tests/faults/planted_bugs.py) show that it can fail. Early acknowledgement and missing
fencing give `exact_contents`, and an unconfirmed gateway gives `monotonic_reads`.

## Review against the documents

A second reading listed each promise of docs/guarantees.md and docs/operations/cluster.md, and looked for its check.

| Gap | Change | What it found |
|---|---|---|
| `fresh` was accepted up to 60 s, but means 10 s | Checked | By reading: the gateway computed the status before a slow apply. It now does so per query |
| The lag of a node's return counted as "no fault", with a limit of 60 s | A fault's limit lasts through its recovery | The first attempt also blamed a fault for commits that waited for the next one |
| A warning's age was not checked | Checked | Nothing |
| Retained WAL was printed, not checked | Its age is limited to 120 s | It is about 30 s, two of PostgreSQL's 15 s intervals |
| Clock skew excused `lag_seconds` for the whole run | Only while it lasts | Nothing |
| A 10-minute delay was held for 10 minutes, so nothing late ever arrived | Held 15% longer | Nothing |
| In backfill, one fault hit one node of each role at once | One run per cell, and the phase is confirmed just before | Nothing |
| No slow worker, corrupt cache, query node, lookups or partial partition | New kinds and options | A worker at a twentieth of its speed cost 15 s. A gateway retried a corrupt cache for ever (found by reading) |

One limit was loosened. The commits made just after a 10-minute outage of a source counted against 60 s,
although they wait behind 23 million others: 156 s after a cut, and 66 s after a 5-minute delay. The guarantee
assumes capacity for the load, and no capacity covers any backlog. The affected views must now only recover
within the outage's length (at least 180 s), and the time is reported.

That was wrong: the test had failed, and the limit moved instead of the system. The limit is back, as 60 s from the
repair for the whole backlog. journal/decisions/cluster/takeovers.md has the catch-up.

## Faults found on one machine

- The Delta Lake capture crashed about once a minute. Its log reader and its head probe shared an open file,
  which deltalake does not allow. A standby hid it, apart from spikes of 3 to 5 s. `recovery` reported the exits.
- A worker with a full disk stopped its views for as long as the fault lasted (55 s for 45 s), although standbys
  were warm. It now reports itself like an unreachable peer, and its ranges move: 3.7 s.
- A coordinator that reached only etcd gave up, and its standby still waited 3 s for the lease. Releasing the
  lease took the lag from 14.7 s to about 10.6 s.
- A capture that could not reach the coordinator kept its lease. It now hands over once the coordinator has
  renewed its own lease twice during a failed connection. With only etcd reachable: 20.8 s before, 12.6 s after.
  The alternative, a coordinator that reads capture's record from etcd, would not carry lookups.
- By reading: etcd keeps every revision by default, so a pipeline would have filled its 2 GB quota. No test is
  long enough to show that. Writers now compact the history.

One run reported `staleness` with the object store down, because no view was sampled in the 15 s that are checked.
Each gateway was sampled only every 30 s, and neither logged an error. With samples every 8 s the check passed.

## The 10 s limit

A silent worker costs 4 to 4.5 s of detection on top of the normal lag, and then a step with the backlog. On a
saturated machine that came to 6 to 15 s. The guess was that the survivors lose time by loading new standbys at
that moment. The commit "Delay the load of a range's spare copy after a failover" postponed those loads by 5 s.
Three runs of five faults each, alternating on two machines:

| | Mean (s) | Maximum (s) | Over 10 s | First fault of each run (s) |
|---|---|---|---|---|
| Load at once | 8.7 | 12.9 | 2 | 7.2, 7.8, 6.5 |
| Load after 5 s | 8.1 | 11.1 | 2 | 6.6, 7.5, 6.4 |

That is within the noise, and each run's second fault got worse (7.0 to 8.4 s became 9.3 to 11.1 s), so it was
reverted. A shorter silence timeout would gain a second, but busy one-core workers would be declared lost more
often. It was not tried.

## Limits of the test bed

At 40,000 changes/s the writers take 3 cores, PostgreSQL 2.1 and MongoDB 0.7. On 8 cores the cluster then lagged
by 5 to 7 s without any fault. A higher priority for the cluster moves the shortage to the load instead, which the
report shows as a lower rate. Only separate machines avoid both (journal/decisions/testing/separate-machines.md).

Lowering the silence timeout from 4 s to 3 s did help. On 18 cores at 40,000 changes/s, the three kinds of silent worker
gave 5.7 to 7.4 s before and 4.5 to 5.1 s after, in two alternating runs each. In a third pair, on a host so overloaded that
the load reached only half its rate, a pause gave 8.3 and 7.2 s, and a killed coordinator 10.9 and 10.6 s.

## The first matrix, on saturated machines

Figures over a limit are in bold.

Commit eb60c4a, with `--workers 3 --orders 1000000 --shipments 300000 --order-rate 38000 --shipment-rate 2000`
on 8 cores. The sources and their load need almost 6 of those, so the cluster ran at `nice -8`, and the load
reached only 25,000 to 40,000 changes/s. Pauses and faults under steady load lasted 30 s, and the others 15 s.

Maximum lag in seconds, under steady load / during compaction:

| Target | `kill` | `pause` | `partition` | `drop-sent` | `drop-received` | `empty-disk` | `old-disk` |
|---|---|---|---|---|---|---|---|
| `coordinator` | 7.0 / **11.1** | 6.9 / 8.4 | 7.3 / 8.7 | 7.8 / 8.3 | 9.2 / 9.3 | 6.6 / 8.3 | 5.6 / 8.8 |
| `worker` | 3.5 / 3.7 | 7.9 / 7.7 | 9.6 / **12.2** | 9.8 / 9.9 | **15.4** / **10.7** | 4.9 / 4.7 | 6.3 / 5.9 |
| `capture-erp` | 6.2 / 7.3 | 7.9 / 7.8 | 7.1 / 7.6 | 7.9 / 8.1 | 6.8 / 8.4 | 6.6 / 8.0 | 6.4 / 7.4 |
| `compactor` | 3.4 / 3.2 | 2.9 / 3.9 | 3.3 / 3.7 | 3.5 / 3.8 | 3.1 / 3.9 | 3.4 / 4.7 | 4.2 / 4.4 |
| `gateway` | 4.0 / 4.1 | 5.1 / 4.4 | 4.5 / 4.2 | 5.2 / 4.5 | 4.3 / 4.2 | 3.8 / 5.0 | 5.6 / 3.7 |
| `etcd` (the leader) | 3.0 / 5.3 | 3.7 / 9.9 | 5.9 / 26.8 | 8.6 / 10.4 | 8.3 / 8.2 | 7.5 / 4.4 | 5.1 / 4.6 |
| `minio` | 22.5 / 3.1 | 18.0 / 31.7 | 7.3 / 8.3 | 8.7 / 12.4 | 6.1 / 12.0 | 4.8 / 4.2 | 4.7 / 3.9 |

Those runs gave up on a silent node after 4 s. The cells that were over the limit ran again at commit b5ac35d, which
waits 3 s, during compaction on 18 cores with `--workers 3 --duration 10`:

| Run | Load (changes/s) | Worker: `drop-received`, `partition`, `pause` | `kill:coordinator` | `pause:capture-erp` |
|---|---|---|---|---|
| 1, on an overloaded host | 23,800 | Within the limit, within the limit, 7.2 | **10.6** | 7.3 |
| 2 | 40,100 | 5.1, 4.6, 4.5 | 8.2 | 5.8 |
| 3 | 40,000 | 5.1, 4.6, 4.8 | 5.3 | 4.7 |

| Other test | Result |
|---|---|
| The same 49 faults during backfill | No violation. Lag from the first version on was at most 9.9 s |
| The seven kinds on a query node, for 15 s (a pause for 30 s) | At most 4.8 s |
| Two of six workers killed; paused; partitioned | 4.2 s; 16.1 s; 8.8 s |
| Valkey's log 10 minutes late, with 2 workers | The other sources' lag was at most 4.4 s |
| MongoDB cut off for 10 minutes, with 2 workers | Its view was stale and warned, and fresh 120 s after the repair. The view without it lagged by at most 8.4 s. PostgreSQL retained at most 30 s of WAL. No process passed 1.9 GB |
| Commit e965c7b on 10 cores, at 39,800 changes/s: a worker's disk full; the object store down for 45 s | 3.7 s; the views were stale and warned, and fresh 13 s after the repair |
| `--access prefilter` at 15,000 changes/s: `kill`, `pause` and `partition` on six roles, and four faults during backfill | **13.5 s** for a paused PostgreSQL capture, **10.3 s** for a partitioned coordinator, otherwise at most 9.7 s. At 35,000 changes/s this machine lagged by up to 17 s without a fault |
| `--access lookup` at 30,000 changes/s, MongoDB's log 10 minutes late | The other sources' lag reached **22.6 s** |
| The same at 40,000 changes/s on 18 cores, with the 3 s timeout | **6.7 s** |
