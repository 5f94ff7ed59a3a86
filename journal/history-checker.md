# The history checker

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

A second reading listed each promise of docs/guarantees.md and docs/cluster.md, and looked for its check.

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
report shows as a lower rate. Only separate machines avoid both (journal/separate-machines.md).

Lowering the silence timeout from 4 s to 3 s did help. On 18 cores at 40,000 changes/s, the three kinds of silent worker
gave 5.7 to 7.4 s before and 4.5 to 5.1 s after, in two alternating runs each. In a third pair, on a host so overloaded that
the load reached only half its rate, a pause gave 8.3 and 7.2 s, and a killed coordinator 10.9 and 10.6 s.
