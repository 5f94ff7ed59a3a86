# Fixes that a managed service forbids, and checks that passed where capture could not run

All were found by reading the providers' manuals, and imitated on local servers. No real service was available.

| Fault | Fix |
|---|---|
| Aurora's `pg_logical_emit_message` can return an LSN that the log does not reach, so the view stayed `lagging` | The result is capped by `pg_current_wal_insert_lsn()` in the same statement. The flush LSN was the first idea, but inside an open transaction it precedes the message, and a barrier would be too early |
| `check` printed `ALTER SYSTEM` and `ALTER ROLE ... REPLICATION` on RDS | The provider is recognized by its role, and gets its own fix |
| `check` passed for a load balancer over ClickHouse replicas | It compares the servers of 16 requests. `replica_tag` sends ClickHouse Cloud's routing header |
| The MongoDB hints named commands that Atlas forbids | They name built-in roles and Atlas's settings too |
| Keepalives began after two hours, and NATs drop a flow after minutes | 15 s, for PostgreSQL, MySQL, Valkey and the gateway's clients. The other drivers set their own |
| ElastiCache enables `PSYNC` under another name | The URL parameter `psync_command` |
| A missing bucket was a missing object, which readers treat as lost data. An expired token was tried five times, with no hint | Both are classified by S3's error code |
| R2 and Google Cloud Storage allow one write a second to a name, which write barriers exceed | They get none, and `write_barriers` overrides that |

A wrong guess: that `rename-command PSYNC` imitates ElastiCache. The server compares the command's name with `psync` to choose between `PSYNC` and `SYNC`, so a renamed one
always starts a full resynchronization. The test renames it in a relay.
