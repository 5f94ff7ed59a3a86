# Delta timestamp partitions from a writer outside UTC were shifted

**Problem:** A Spark session in Asia/Tokyo stores the partition value `2020-06-01 12:00:00` for 03:00 UTC, and the log has no zone. Crossfeed read it as UTC.
So did `verify`, which therefore agreed.

| Option | Result |
|---|---|
| Trust UTC if `engineInfo` names the deltalake package | Not built. Checkpoints drop `commitInfo`, and a table can have several writers |
| Refuse the view when it is planned | Not built. The first such value can arrive later, and a filter may exclude its rows |
| A cell error unless `partition_time_zone` is set | Chosen. `init` and `check` warn |
| In a repeated hour, take the earlier instant, as Java does | Wrong for half of the rows. A skipped or repeated time is a cell error |
| `pytz`, which was already a dependency | Its transitions end in 2037. `zoneinfo` with `tzdata` has the rule for later years |

One function resolves the text for both the file reader and the pruning of files, so backfill, the feed, lookups and `verify` agree. A value with an error has no bounds.
DuckDB's cast to `TIMESTAMP_NS` ignores an offset, so `timestamp_nanos` values with one were shifted too. The function now converts those as well.

**Stored rows.** The setting is in the table's section, whose digest rebuilds the views when it changes. That misses two cases: a section in another letter case than its table,
and rows that release 0.3.0 read as UTC while the file stays as it is. So the zone is also part of the column's identity in the cursor, except for UTC, which gives the text that 0.3.0 stored. A difference is a gap in that table,
and repair follows. A gap's offset must rise, and this one has no commit, so the first poll adds 1. The identity is also checked at the cursor's version, because the head may no longer be partitioned.

**Cost:** No further request. A table with such values in UTC needs `"UTC"`, which reads it once more. An earlier entry feared that for every table that the deltalake package
partitions by a timestamp, but version 1.8 writes `2020-06-01T12:00:00.000000Z`.

**Tests:** `tests/sources/delta/test_partition_times.py`
