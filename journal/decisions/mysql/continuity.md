# A MySQL log continues only where that is proven

Five bugs had one cause: capture assumed that a position meant the same on whatever answered the URL. They are
[DATA-6](../../bugs/mysql/errant-transaction.md), [DATA-7](../../bugs/mysql/reset-binary-log.md), [DATA-8](../../bugs/mysql/disk-copy.md),
[DATA-9](../../bugs/mysql/cascade-on-replica.md) and [the reversed switchover](../../bugs/mysql/switchover.md). The options below were compared by reasoning, and not measured.

## Another server

| Option | Result |
|---|---|
| Continue if the server has every captured GTID | The old rule. It replays or skips whatever else precedes them |
| Repair after every failover | Exact, also for a replica that has drifted without a trace. But each failover would make the views `stale` for a whole comparison |
| Scan the new log's current file for the position | Up to 1 GB of egress before the first change |
| **Let the server find the position, and prove that its log has exactly the captured set there** | Chosen. MySQL names the first transaction that was not captured, and no captured one may follow. MariaDB sends its `gtid_binlog_state` for `START SLAVE UNTIL` |

The stream is then always requested by file and offset, so the reader lost its second mode. The MariaDB token now has a number for each domain and server, and not only for each domain.

Equal sets do not prove equal rows: the usual cure for an errant transaction is an empty one with its GTID on the primary. The token therefore lists the servers of which capture
has not seen every transaction's rows, and a failover to one of them is a gap. The price is one repair at a failover to a server that was the primary before capture's first position.

Still unproven: a replica that has skipped or filtered a transaction, or was written under `sql_log_bin = 0`. Only a comparison of rows shows that.

## The same server

| Option | Result |
|---|---|
| Request the boundary's event again every 10 s | MariaDB writes a note to its error log for each request, and `wait_for` would be wrong in between |
| Add the host name, port and start time to the identity | Clones of a machine have the first two, and `Uptime` has one second's resolution |
| `GET_LOCK` on the stream's connection | Creates something in the server |
| **Heads never fall. The boundary is requested again after each rotation, and when `Com_reset` has changed. Each new connection must see the stream's thread** | Chosen |

## Cost

Each probe of the head, twice a second, takes one more query on a primary, and another while the log is idle. Without `log_slave_updates`, each batch takes one more. A rotation opens one more connection.

## Upgrade

A token of 0.4.0 cannot show whether one of these gaps was missed, and neither can the mirrors. So each MySQL source is repaired once by checksums, at the first start.
A pipeline of 0.4.0 that had lost a row to a reset, and had old values of a rewritten Iceberg file, was never `fresh` with them after the upgrade, and became exact with no manual step.
