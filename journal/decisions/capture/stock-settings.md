# Stock server settings

## The problem

On a Valkey or Redis server with stock settings, the first backfill never ended, and nothing said why. Capture asked
for a full resynchronization and sent `REPLCONF ACK` every 0.1 s. The server forks only after a replica has been
silent for `repl-diskless-sync-delay`, 5 s, so it never did. Every test passed, because the test bed set that delay
to 0.

## Starting on Valkey

| Option | Result |
|---|---|
| Stay silent until the RDB has arrived | Not built. Every first start and every resynchronization would add the 5 s delay to the lag |
| Omit `capa eof`, so that the server forks at once | The server then refuses the empty RDB filter, and would send all its keys |
| Continue from the offset in `INFO` | No fork, but the stream has no `SELECT`, so the database of its commands is unknown |
| **Both: continue from `INFO`, and resynchronize on a second, silent connection** | Chosen |

The second connection creates the backlog at once, and later tells the selected database. Until then, or until a
`SELECT` arrives, each written key is read again, which is exact in any database. With 100,000 orders and 2,500
changes/s, a forced resynchronization left the maximum lag of Valkey's commits at 0.71 s (one run, shared cores).

## The overrides that there were

| Store | Override | Now |
|---|---|---|
| Valkey | `repl-diskless-sync-delay 0` | Removed |
| | `save ""`, `shutdown-timeout 0`, and `repl-timeout 600` in one measurement | Removed. A stock shutdown appends `REPLCONF GETACK` to the stream, so only a capture that reads until the end continues without a scan. One test had relied on its absence |
| | `enable-debug-command` in all connector tests | Only in those that call `DEBUG` |
| MongoDB | `journalCommitInterval 2` | Removed |
| | `electionTimeoutMillis 2000`, `heartbeatIntervalMillis 200` | Removed |
| | No diagnostic data; no quiesce period at shutdown | Removed. The test bed sends the `shutdown` command instead |
| | `reshardingCriticalSectionTimeoutMillis 120000` | Removed |
| | WiredTiger's eviction targets, in the demo and benchmarks | Removed. They were there because all operations stall once a fifth of the cache is dirty |
| | Cache and oplog size; `replSet` | Kept: sizes, and what `check` demands |
| etcd | `auto-compaction-retention 1m`, on many machines | Removed. Crossfeed compacts the history itself |
| MinIO | Credentials; no console, update check or call home | Kept, so that it talks to no other host |
| | `MINIO_PROMETHEUS_AUTH_TYPE`, on many machines; `MINIO_CI_CD`, for drives on the root disk | Kept. Neither affects a request |
| | `MINIO_CONN_USER_TIMEOUT`, `MINIO_RECV_BUF_SIZE`, for four nodes | Kept. The manual demands them, because MinIO otherwise blocks all writes while one node is cut off. `check` cannot read them |
| ClickHouse | `max_threads 2` | Removed |

Single tests still change a setting to cause their fault, such as a 16 kB backlog or a 1 MB oplog, or suppress the
replication ping in order to compare offsets.

## Old versions

- Redis 7.0.0: the whole Valkey suite runs on it too, apart from commands that it lacks. It stores a key whose
  `PXAT` has passed, where Valkey deletes it. That is a row until the server deletes it, as the manual says.
- MongoDB 7.0.34 (`pytest tests/sources/mongodb --server mongod=7.0`): 150 of 169 tests passed. Sixteen need a
  sharded cluster, which is refused before 8.2.1. Three found that checksums of binary values never match, because
  7.0 cannot convert them to text. That costs a repair egress, and no correctness.

## Waits

A timeout on each call would turn a long but sound wait, such as a slot's creation behind an open transaction, into
a loop of errors. So waits stay unbounded, and are named. Capture tracks every call to a connector, a connector adds
the specific waits inside it, and a thread of its own reports the innermost one that is 10 s old.
