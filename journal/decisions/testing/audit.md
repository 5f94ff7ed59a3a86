# Audit of the promises

> Superseded in part by [the promises and their histories](promises-and-histories.md).

## Problem

The tests came with the code, so they share its assumptions, and no run had the whole target scenario at once. A
model that had written none of the product listed what the manual promises, reviewed the checker, and recorded
client histories on separate machines. Both final runs used commit e4fac3d. Their figures are in docs/internals/fault-tests.md.

## Promises and their evidence

A *history* is a check of a recording. *Tried* means as a user, on a running cluster. A named test was read, and
proves the promise at a small size.

| Promise | Evidence | Result |
|---|---|---|
| A version equals the join at its positions | Histories `exact_contents`, `exact_answers` | Held: 89 versions, 24 answers |
| The same for other views, shards and access paths | engine/test_random_views, pipeline/test_sharded_views, rebuild/test_random_access_paths | |
| A committed change appears once, and stays | `durability`, through 35 faults | Held |
| Positions never go back; a transaction has one version | `monotonic_reads`, `one_version` | Held: 80,800 reads |
| The same with query nodes, and across an edit | serving/test_query_nodes, rebuild/test_view_changes | |
| At most 60 s of lag | `freshness` | **Missed once**, after a source's outage |
| At most 10 s when one node is lost | `freshness` | **Missed in 4 of 24 such faults**, by up to 2.1 s |
| A late source holds back no other; a fan-out stalls nothing | `freshness` | Held: 1.8 s; shown within 0.9 s |
| The views of an unreachable source stop, answer and warn | `staleness` | Held, from 10.8 s after the cut |
| Other views go on meanwhile | pipeline/test_sharded_views | |
| `lag_seconds` and `fresh` never understate | `true_lag` | Held, clock skew aside |
| 300 analysts get answers | `availability` | Held: 15,713 queries, none failed |
| `wait_for` reads your write | `wait_for`; its timeout was tried | Held: 4,992 calls |
| No reload; recovery reads only what was not durable | `no_reload` | Held: at most 3.4 s of log |
| A new view or worker count reads no rows | rebuild/test_view_changes, pipeline/test_restarts | |
| Query limits are kept | `query_limits`; sources/test_budget, where the cap binds | Held: 27 of 2,000 a second |
| WAL is released | `log_release` | Held: 30 s, and 125 s after a 65 s cut |
| No harm to a source | `test_unsuitable_table_is_refused_and_stays_writable`, `test_heartbeat_changes_no_data`, `test_check_and_explain_create_nothing` | No write of the load failed |
| The export is exact and never goes back | The rehearsal's history; export/test_recovery | Held: 10 versions, through a whole power loss |
| What does not fit stops the view; a gap is repaired | rebuild/test_source_changes, rebuild/test_repair_under_load | |
| Unsupported SQL is refused by name | planner/test_refusals | |
| Passwords, access per view, no writes, no files | Tried; serving/test_lockdown | Held |
| With a certificate, other machines must use TLS | Tried from a second machine. serving/test_lockdown has it since | Held |
| Nodes authenticate; nothing from the network is unpickled | cluster/test_network. Only the supervisor's pipe uses pickle | |
| No secret in a log, status or object | monitoring/test_secrets; a search of all nodes' logs | Held |
| `verify` finds differences; `init` and `drop` destroy nothing else | pipeline/test_verify, cli/test_init, cli/test_drop | |

Not audited: the tables of types and DDL on the sources' pages, ClickHouse, and the benchmarks' figures. The runs had one
view on full mirrors, and no query nodes.

## Gaps in the checker

| Gap | Change |
|---|---|
| On separate machines: no query limits, late log, analysts, `wait_for` or export | Added. Each analyst's query also enters the history |
| The bytes read twice were only printed, and a repair would have passed | `no_reload` |
| A failed query violated nothing, as long as `crossfeed.positions` answered | `availability` |
| One outage exempted a whole run from `log_release` | The WAL's age counts from the outage's end |
| A list of faults could raise the limit above 60 s | Refused |
| The report did not show the achieved load | Shown. It exposed the rehearsal's low rate |

Commit 0bb8404 limits a backlog to 60 s from the repair. No system can do so from the commit, so that is as strict as
the promise can be. It also counts from the repair of the object store, a condition that the manual lacked and now states.

## Rehearsals, which failed

**A late MongoDB log stood still for 50 s**, on one machine at 1,500 changes/s. The backlog's reader used a slice only
after it had fetched all 62,500 events, and a late log delivers those at the rate of the writes. At a lower rate this
would have passed 60 s. A slice now stops fetching when it is needed (d3a4313). The lag beyond the delay fell from 56 s to
9 s in the final run.

**On 22 machines** (e296fa9, with an export) there were nine violations of `freshness`. Other sources lagged by up to
14.8 s beside a late one, and the export by 66 s after outages. PostgreSQL's four cores gave only 29,500 changes/s, so it got eight.

Versions stalled for 3 to 8 s with no fault. The first guess was the export's traffic, but the stalls recurred in run B,
which has none. A probe then showed 1 kB writes to MinIO taking 3.4 or 6.3 s while fsync and round trips were fast. Those are
sums of TCP's retransmission timeouts: the recommended 32 kB receive buffer was smaller than this network's 60,000-byte packets.
With segments of 8,960 bytes, set 6 minutes into run B, no probe took over 0.6 s in 150 s. The manual now says so.

## Run A: the whole scenario

No violation. The writers fell up to 48 s behind their schedule, so the rate of each minute was 34,700 to 48,500. Their
machine also checked run B for the first seven minutes. From the tenth, PostgreSQL ran without full-page writes and the
writers' proxy at a higher priority. The rate was above 43,000 while the late log flowed and the worker was lost.

## Run B: 35 faults

Nine violations, none of them a wrong answer. The run was not repeated, for lack of machine time.

| Violation | Cause | State |
|---|---|---|
| 10.1 s in three faults, four violations | MinIO's stalls, before the change of the segment size | The same kinds of fault cost at most 5.2 s afterwards |
| 12.1 s for a partitioned capture host | Only the Delta Lake source was over 10 s. Its next takeover took about 6 s | **Open**: a [repeated log replay](../cluster/takeovers.md#a-delta-lake-captures-takeover), removed afterwards, may be part of the cause |
| 76.5 s after a 65 s cut of PostgreSQL | Its WAL sender needs half a core for 40,000 changes/s there. It never waited for capture, which used 13% of a core | **Open**, and stated in the guarantees. Only several slots could decode faster |
| Three failed queries, 63 to 67 s after the last restart | Idle connections that the power loss had broken. 99 of the 100 analysts' connections gave that error | The check was wrong. A broken connection now counts from its last answer |

A gateway also answered 75 queries with "still backfilling: cannot read the object" while a MinIO node was paused. It could
not read a version that the other gateway might have served, so the error is as documented. Only "backfilling" misleads.

## The matrix on one machine

These runs also used commit e4fac3d, with up to 23 faults each. They reached 39,750 to 40,040 changes/s, except for the
steady run of `gateway`, `query` and `exporter`, whose sources took only 35,100. Of the 63 runs during backfill, 58 had
34,100 to 40,400 changes/s, and five on the exporter had 4,000. Two figures are older: the 14.1 s of a partitioned
coordinator on too few cores is from e296fa9, and the 10-minute cut of MongoDB from 0cc9da5.

## Corrections to the manual

- The 60 s need both stores and a node of every role, and do not cover the export.
- `lag_seconds` was "up to half a second" too high. It showed over 125 s when no commit lagged by more than 99 s.
- A silent source's views advance for about 10 s before they stop. Clock skew also affects `status`.
- A change that a source does not log can be missed, which only the sources' pages had said.
