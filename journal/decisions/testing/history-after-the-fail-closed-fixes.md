# Client histories under faults, after the fail-closed fixes

Release 0.4.0 adds checks that stop a node or hold back a commit: the history record and its copy in the object store, PostgreSQL's commit gate,
a shared query budget and a monotonic pipeline clock. Each could stop a view, or reload it, for an ordinary fault. A tester who wrote none of them
recorded client histories at commit fc615b78, with new seeds. No run was repeated.

**No run had a wrong row, a lost change, a read that went back, an understated lag, a missed lag limit or a new generation.** Four runs passed and two
failed `staleness`. One cause is in the test bed, and one is in the product and also in 0.3.0. Neither is fixed.

## Promises

| Promise of the brief or of `docs/guarantees.md` | Check | Result |
|---|---|---|
| A version equals the from-scratch join at its positions, with whole transactions | `exact_contents`, `one_version`, `exact_answers` | Held in 189 samples, 98 of the export and 45 answers |
| A committed change appears once, and stays | `durability`, `exact_contents` | Held |
| No position goes back, on any gateway | `monotonic_reads` | Held in 29,976 reads, of which 2,834 failed with an error |
| A change is served within 60 s | `freshness` | Held. At most 6.4 s for one Crossfeed node, and 15.3 s after the restart of every node |
| `lag_seconds` is an upper bound, and `fresh` means under 10 s | `true_lag` | Held, also across takeovers |
| `wait_for` never returns early | `wait_for` | Held in 953 calls |
| An unreachable source's views answer, warn and stop after about 10 s | `staleness` | **17.8 s** if its capture dies meanwhile. Otherwise at most 10.7 s where measured |
| A fault costs time only, and no reload | `recovery`, `no_reload` | Held. No log has a traceback or reports outdated metadata |
| A source's query limit is kept, and its log is released | `query_limits`, `log_release` | Held, but at 35 of 2,000 queries/s. At most 57 s of WAL |

## Runs

Two runs at a time had six cores each, on a 32-core machine with a load average of 14 to 48. Each command begins with:

```sh
crossfeed fault-test --workers 3 --query-shards 1 --export --duration 12 --orders 100000 --shipments 30000 \
    --order-rate 3000 --shipment-rate 300 --sample-interval 10
```

| Run | Further arguments | Maximum lag (s) | Result |
|---|---|---|---|
| A | `--seed 80417 kill:coordinator pause:coordinator pause:all-minio:20+pause:gateway:6 kill:all-minio:20+kill:coordinator:6 kill:everything:5 pause:everything:12 kill:all-minio:20+kill:gateway:4 pause:all-minio:24+pause:coordinator:10 old-disk:coordinator:5 empty-disk:gateway:5 old-disk:etcd:5 pause:all-minio:20+pause:etcd:8` | 11.6 | Passed |
| B | `--seed 80418 --analysts 10 kill:capture-erp pause:capture-erp cut:erp:20 delay-log:erp:20+kill:capture-erp:5 blackhole:erp:20+kill:coordinator:5 empty-disk:capture-erp:5 kill:etcd+kill:coordinator:5 pause:etcd+pause:gateway:5 empty-disk:etcd:5 kill:capture-crm:8` | 5.9 | **Failed**: no sample |
| C | `--seed 80419 kill:capture-erp pause:capture-erp cut:erp:20 delay-log:erp:20+kill:capture-erp:5 old-disk:capture-erp:5 kill:everything:5 blackhole:erp:20+kill:capture-erp:5 kill:coordinator:5` | 10.3 | **Failed**: no sample, and late `stale` |
| D | `--seed 80420 --one-minio-node partition:all-minio:20+pause:gateway:6 partition:coordinator partition-from-minio:coordinator partition-from-minio:gateway+pause:etcd:5 partition:etcd pause:all-minio:20+kill:capture-erp:6 kill:all-minio:20+pause:query:6 drop-received:etcd+kill:coordinator:5` | 6.4 | Passed |
| E | `--seed 80421 --order-rate 10000 pause:all-minio:45+pause:gateway:8 kill:all-minio:45+kill:coordinator:8 cut:erp:30+kill:coordinator:5 pause:everything:25` | 6.2 | Passed |
| F | `--seed 80422 --access lookup --mix basic --analysts 10 kill:capture-tms pause:capture-tms kill:coordinator pause:etcd:8 kill:everything:5` | 15.3 | Passed |

The lag of an outage counts from its repair. Only E's outages of the object store last over 30 s, from when their status is checked.
After E's kill of MinIO the export resumed 24 s after the repair, within its limit of 60 s. Its retry delay grows to 30 s. The report shows 0.0 s,
because the cut of PostgreSQL began meanwhile and lag counts from the end of that.

The test bed's PostgreSQL has no standby, so its commit gate never waits. For C, a wrapper replaced `FreightEnvironment` with a subclass that adds a
synchronous standby, lists it in the URL, and stops its WAL receiver for 2 s of every 9, which it did 21 times. The nodes were unchanged. That shows
that the gate recovers from these faults. It does not show that a commit is withheld, since the checker does not know when the source made it visible.

## A silent source whose capture dies is stale after 17.8 s

This is the product, and 182 of C's 183 violations. In `blackhole:erp:20+kill:capture-erp:5`:

| Second | Event |
|---|---|
| 0 | PostgreSQL falls silent |
| 7.5 | Its capture is killed, before its response timeout of 10 s |
| 9.7 | The view is `lagging`, with a true lag, and advances exactly with the other sources |
| 12 | The standby capture takes the lease. It sends no report while it connects, for up to 10 s |
| 17.8 | The coordinator's `_CAPTURE_ABSENCE_TIMEOUT` of 10 s ends. The view is `stale`, with "no capture node is running", although one is |

The timeouts add up, to at most about 20 s by this reasoning. The checker allows 15 s. In B, the same fault with a kill of the coordinator was `stale` after 10.7 s.
The first suspects were the standby and the loaded machine. They are ruled out, since this command has no standby and gives 17.79 s, and 17.78 s on release 0.3.0:

```sh
crossfeed fault-test --workers 2 --orders 20000 --shipments 6000 --order-rate 500 --shipment-rate 50 \
    --sample-interval 2 --seed 80423 blackhole:erp:30+kill:capture-erp:15
```

There the message names the connection timeout from about second 22. Neither of these options was built:

| Option | Cost |
|---|---|
| An absence timeout of 5 s | Ordinary takeovers have [taken up to 7.8 s](../../../docs/internals/fault-tests.md#the-matrix), and would stop views |
| Count the absence from the shard's last progress, while no capture has reported | Keeps 10 s for an ordinary takeover, and is the better candidate. It must not stop a view whose log is only late, so it needs tests with `delay-log` |

It has a row in the known issues, but no expected failure yet.

## "No query of a view was answered" when no sample was due

This is the test bed, with these runs' arguments. `staleness` needs a sample that lies wholly between second 15 of an outage and its end. `cut:erp:20` leaves 5 s, and
each of the two samplers starts every 10.6 s. B's samples began at 13.21 and 20.37 s, and C's at 14.93 and 20.38 s. All four were answered, at the stopped version and with the
warning. In B's window, four analysts' queries were answered too, and all 120 reads of the positions were `stale` at one version.

The defaults, an outage of 30 s and an interval of 30 s, can fail in the same way. The check is unchanged, since it errs on the strict side.
The manual now gives the duration that it needs. A sample that the runner takes at second 15 would remove the dependency.

## Not covered

40,000 changes/s, a query budget near its limit, a clock that is set, a promotion of a PostgreSQL standby, Valkey replicas, a restore of all of etcd,
power loss, and the phases `backfill` and `compaction`.
