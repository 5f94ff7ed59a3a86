# Histories with failovers, restores, wrong clocks and row filters

The independent tester of histories recorded these on release 0.4.0. No earlier history had had those faults. Each find has its own entry under [bugs](../../bugs/README.md).

| Find | Effect |
|---|---|
| 1 | A MariaDB switchover and switchback lost commits |
| 2 | A PostgreSQL standby that had caught up was not awaited |
| 3 | Capture stayed on a former Valkey primary behind one name |
| 4 | A subscription resumed another history after a restore of the objects |
| 5, 6 | `wait_for` returned early after a MySQL switchover, and after a Sentinel failover |
| 7 | A forward step of the clock hid a backlog |
| 8 | `crossfeed restore` ended every resumption |

## The histories

The sources are PostgreSQL with a standby, a MongoDB replica set of three, Valkey with a replica and Sentinel, and MySQL with a replica behind a proxy. The cluster has etcd, MinIO, two coordinators, two workers, two gateways,
a compactor and an exporter. Four views cover a four-source join, its rollup, a filtered join and `now()`. Clients run transactions, `wait_for` and subscriptions, as a plain user and as one with row filters.
A preloaded library gave each node and each PostgreSQL, MongoDB and Valkey server a Unix time of its own, and each node a boot id.

Each transaction writes its id and records its parent's, so a source's states form a tree. Every result names its states, and every one is compared with a from-scratch join, in any generation. The ids must match the reported positions.

| # | Faults (count) | Seconds | Changes/s | Transactions | Violations |
|---|---|---|---|---|---|
| 1 | Failovers of all four sources, gaps, a source's restore, `crossfeed restore` (10) | 177 | 13,023 | 3,304 | Finds 5 and 8. A MySQL failover removed served rows (DATA-18) |
| 2 | Clocks wrong by up to 800 s, failovers, outages, a backup of etcd, kills, pauses (41) | 236 | 12,938 | 3,802 | Find 8. Lags over 60 s while the clock's captures were wrong (CL5), and one of 11 s with no fault on overloaded cores |
| 3 | `access = "lookup"`, overlapping failovers, repairs and edits, two restores (28) | 293 | 12,905 | 4,787 | Finds 2 and 8. Lags of up to 77 s after restores that took 30 to 50 s |
| 4 | One group on two query nodes, steps of all clocks, switchovers, a restore, a cut (10) | 211 | 13,047 | 3,010 | Finds 5, 7 and 8. A restarted sharded gateway answered for about 2 s with views missing from `crossfeed.shards` |
| 5 | `access = "prefilter"`, `verify --repair`, edits, cuts, a backup of the objects (27) | 315 | 13,024 | 4,248 | DATA-20. Repeated version numbers also made the checker report F4, Q5 and SU1. The load script failed to rebuild one standby, which is corrected |
| 6 | `crossfeed restore` beside running and paused nodes (2, and 9 documented exits) | 135 | 13,019 | 2,336 | Find 8 |
| 7 | One group with lookups, a source fault about every 6 s (18) | 110 | 12,913 | 1,729 | A lag of 72 s, under uninterrupted faults. One 55000 after an edit, as SU5 allows |
| 8 | None | 70 | 12,909 | 813 | None |
| 9 | History 7 without its last two faults (18) | 144 | 12,935 | 1,941 | None |

The checker's first form reported 13 false positions in history 1, by comparing offsets of two MySQL servers. That is corrected. Six cores were shared with the scripts, on a machine whose load average reached 154.
So lags are upper bounds, and F8's 10 s in a fault was not judged. The lag reached 8 s in history 8.

| Planted error | Reported as | In history |
|---|---|---|
| `wrong_row`: one amount differs by 1 | B1, in that read alone | 1 and 8 |
| `backward_read`: a read from 3 s earlier | B3 | 1 and 8 |
| `old_generation`: a read from the previous generation | B3 | 1 |
| `hidden_row`: a filtered user gets all rows | AD1 | 1 |

## What held

- **B1, F1, CL1, AD1, AD2, SU1, E1.** No wrong row in about 16,000 query results, 3,700 subscribed versions and 350 exported versions, across up to six generations. Rows matched their positions.
- **B3, F2, E3.** Nothing went back, except after the restore of the objects. That includes restores of the metadata beside paused nodes, wrong clocks, and new generations of `clock`.
- **B2, PG19 to PG21, K12, M8.** Failovers lost commits in PostgreSQL and Valkey, and none of those had been served, apart from find 2.
- **R1, R3, R5.** Repairs ended exact, also when they overlapped failovers, edits and restores.
- **B5, F6, G1, Q3, AD4, C11.** No violation. **Q5 and F4** held apart from the finds.
