# PostgreSQL: lookups as of a position

## Problem

A partial mirror needs the rows of some keys exactly as of a version's position P. PostgreSQL has no as-of read.
Its default log has no before-images, omits unchanged out-of-line values, and orders commits differently from
their visibility. The log may be 10 minutes late, and views stand at different positions.

## Options

Only the last was built. The others were rejected by reasoning, except for the first, where a prototype was wrong
in 833 of 1,372 lookups.

| Option | Outcome |
|---|---|
| Read now, and call the result the state at the current LSN | Wrong, because a snapshot is no prefix of the log |
| Read now, and undo the changes after P | Needs `REPLICA IDENTITY FULL`, and the log up to now, which a late log does not have |
| Read now, and move P past the read | Each lookup waits for the log, and the newer changes need further lookups |
| Hold one snapshot per connection, and redo the changes that it lacks | Exact. But with 6 connections for a 10-minute delay, a lookup redoes up to 150 s of changes: 6M at 40,000/s |
| **Export a snapshot each second from a READ COMMITTED transaction, and redo** | Chosen |

The first plan assumed that a connection holds one snapshot. In fact each `pg_export_snapshot()` of a READ COMMITTED
transaction exports that statement's snapshot, and all stay importable until the transaction ends. That separates
two intervals. Snapshots are 1 s apart, which bounds the changes to redo. Holders are 5 s apart, or 150 s while
the older one is still needed, which bounds the connections and the delay to vacuum.

A snapshot serves P once the log has passed an LSN that was read after it. The changes to redo are those up to P
whose transaction id the snapshot does not show. They are collapsed once per table and position, for all workers.

## Hazards

| Hazard | Handling |
|---|---|
| A row takes on or loses the key after the snapshot | Snapshot rows are removed by primary key, and written rows are matched by the looked-up columns |
| Unchanged out-of-line value, also after key changes | A second query reads the row's original key in the snapshot |
| A commit that was logged, but invisible, before the history began | Snapshots that do not show it are discarded |
| TRUNCATE before P | The log has every row, and the snapshot is not read |
| TRUNCATE or a rewrite that the log has not reached | The table would look empty. With the table locked, `relfilenode` in the snapshot is compared with `pg_relation_filenode()`, which reads the present |
| Renamed columns, tables or enum values | The result's table OID and column numbers, and the enum's labels, are compared likewise |
| A partition attached later, with old rows | `tableoid` is restricted to the snapshot's partitions |
| A page's key range under a collation | The server tests the changed keys against the range. A UNION with an empty scan of the table gives them its collation |
| A key that the column cannot hold: NUL, an unknown enum label, a date before 4714 BC | Left out, since the server would fail the whole query |
| A hung capture | Each export sets `idle_in_transaction_session_timeout` to what is left of `max_log_delay` |

## Memory

A late log costs nothing, because changes that the oldest snapshot shows are dropped as they arrive. A late *view*
makes changes pile up. Spilling them would keep its position readable, but that view can as well advance to the
log's end in one version. So above 256 MB the oldest changes go, and the history begins later. That alone could
livelock: the long version's own position would be evicted before it ends. So a position that has been read keeps
its snapshot and collapsed changes.

No snapshot may outlive `max_log_delay`, and a holder exports for a sixth of it. So lookups are uninterrupted only
up to a delay of 750 s, not 900 s. Covering all of it would take snapshots older than the setting.

## A new session while the log is late

Snapshots end with their session, and a late log reaches the next session's only after its delay. So a capture
restart or a new view stopped every source of a view that needed a lookup.

| Option | Outcome |
|---|---|
| Keep the holders across sessions, or in the standby | Not built. Neither survives a restart of the server or a lost network |
| `auto` never needs a lookup in PostgreSQL | Not built. Any text column can be out of line, so nearly no table could be pre-filtered |
| `auto` needs lookups only for the source's own changes, and the view holds back just that source | Chosen |

Keys from another source cannot be answered at a position that has no snapshot. `auto` therefore allows them only
with a `max_log_delay` of at most 60 s, the promised lag. The price is that such a table is mirrored by default.

Two costs remain. The held source's backlog is one version, since no position within it has a snapshot. Its effect on
the other sources was not measured at a high rate. And after `max_log_delay` the hold ends, so that a snapshot which
never comes stops the view with its cause.

A session used to take its first snapshot at its first checkpoint, which a new table delays until the log has reached
the head. That would have doubled the wait. The test bed hid all of this: its proxy also delayed the reply to
`START_REPLICATION`, so no session could start during a delay.

## Catching up after a late log

`delay-log:erp:600` took 91 and 111 s to catch up on a saturated machine, so the guess was that more cores would meet the 60 s. A run
with `--access prefilter` on 20 cores, at 38,000 scheduled order changes/s, showed otherwise. The WAL sender used 94 to 99% of a core in every reading
for over three minutes, while workers and gateways used at most 70%. Five and a half minutes after the delay it was still 23 GB behind.

That server had `max_wal_size = 3200MB`, so it ran 49 checkpoints in 18 minutes. Its 86 GB of WAL held 9.8M full-page images, and the
sender read about 310 MB/s against 170 MB/s of new WAL. The table also had 23M dead rows, since held snapshots delay vacuum. Their
share of the WAL was not measured. The run was stopped at a time limit before its check, so it says nothing on exactness.

## Measured

`python benchmarks/capture.py lookups`: PostgreSQL 18 on loopback, 1M rows, 6 columns, 40,000 updates/s, on 10
cores of a busy 32-core AMD EPYC virtual machine. Medians of one 10 s run. Each lookup is at a new position, so it
pays for the collapse.

| Keys | Time | CPU in capture | Bytes from the server |
|---|---|---|---|
| 10 | 8.9 ms | 7.0 ms | 1,312 |
| 1,000 | 18 ms | 9.9 ms | 78,016 |
| 10,000 | 84 ms | 19 ms | 774,882 |

- With default settings, a log 600 s late and a light random writer, 2,211 lookups at 1,043 positions over
  1,150 s were all exact and none was refused. There were at most 5 holders, and the oldest was 752 s old.
- The randomized test failed within 5 s for each of three planted faults: ignoring a snapshot's running
  transactions, reading an unchanged value at the new key, and using a snapshot that the log has not passed.
- On PostgreSQL 14.23 and 15.18 the lookup tests pass, except those that need ICU or `transaction_timeout`, which
  those builds lack. That excludes the tests of every type.

## Metering

Adding up protocol messages would miss TLS, which adds 22 bytes to each. The connector reads the kernel's
`tcpi_bytes_received` instead. Over TLS it counted 47,617,362 bytes where the proxy counted 47,617,434.
