# Review of relayed registration, overlapped backfills and sliced fan-outs

**Found:** [two fan-outs that alternate](two-fan-outs-alternate.md), [the rounding of a double](../engine/round-of-a-double.md), and empty versions.

**Empty versions.** The read-ahead of a group's first chain was planned from a record that still had `needs_step`. So it committed empty versions, about 15 a second, until a table
was loaded or two minutes had passed. It now starts from the record without that flag.

## What found nothing

Four PostgreSQL shards were under load, with etcd, MinIO and four workers. Samples of the views were compared with DuckDB's result at their positions. The views had validity periods, hot keys,
`min` and `max` over distinct values, windows and rankings, and one was added during each run. Except in the first run, chunks had 25 rows, so that backfills had staged steps.

| Aim | Faults |
|---|---|
| Deferred writes, on 13 ranges | MinIO killed or paused, and the coordinator paused, during the backfill |
| Staged steps, on 13 ranges | Workers killed or paused, and the coordinator killed, during the backfill |
| Registration and leases through the coordinator, with 64 configured shards of which four ran | Captures paused past their lease, and coordinators paused or killed |
| Slices, with 64 to 128 kB of step memory. One run checked all 179 samples of frozen views | Workers, coordinators and query nodes killed |
| An upgrade from the last release into default groups, and a lone view that joins one, on two shards | The coordinator or a worker killed just after each change |

`crossfeed fault-test --analysts 10 --workers 13 --query-shards 2 --group` passed five faults. With `--phase backfill` and 1.1M orders, it ended with "The backfill ended before the fault".

**Not tried:** partitions, more than four running shards of one source, and validity periods with the clock.
