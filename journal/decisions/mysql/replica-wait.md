# DATA-18: a MySQL checkpoint waits for the replicas that the URL lists

Capture served a commit as soon as the primary showed it, so a failover to an asynchronous replica removed served rows. The manual said so, under Limits. The review of known faults
listed it as A1. The options were compared by reasoning.

| Option | Result |
|---|---|
| Ask the primary | `SHOW REPLICAS` has no positions. A dump thread's state says only that the bytes are in a socket's buffer, which also holds during a partition |
| Connect to the hosts of `SHOW REPLICAS` | Sends the password to hosts that nobody has listed, and the host is empty without `report_host` |
| Several hosts in the URL, as for PostgreSQL | Capture would have to choose the primary, and a stock replica is as writable as its primary |
| **The URL's option `replicas`** | Chosen. The URL's host still follows the primary. `crossfeed check` names each reported replica that is not listed |

So nothing is awaited until the user lists it. That is less than PostgreSQL and Valkey get, whose primaries report positions.

A replica counts once it has applied a commit. The relay log would be sooner, but `RESET REPLICA` at a promotion discards it.

| Option for the wait | Result |
|---|---|
| Hold one batch, and read no further | A commit waits for the batch before it too, so a replica that is 25 s late costs up to 50 s |
| A queue, with a timeout from each batch's reading | Once the queue is full, a batch is read late and waits briefly, so a slow replica is never skipped |
| **A queue of 64 MB, with a timeout from the first head that had the commit** | Chosen |

PostgreSQL's gate once counted capture's own outage as a standby's delay. Here a replica is skipped only by an answer that was requested after the deadline, or after 5 s of
silence in which the log's thread ran and after which the primary answers.

Cost: one connection and about one query a batch for each replica, and the slowest replica's delay in the lag. These are single runs of `crossfeed run` at under 50 commits/s, on a busy machine. The wait was not measured at full load.

| The replica | MySQL 8.4, not listed | MySQL 8.4, listed | MariaDB, listed |
|---|---|---|---|
| Keeps up: median lag | 0.22 s | 0.20 s | 0.25 s |
| Is stopped for 45 s: maximum lag | | 30.5 s | 30.6 s |
| Has a delay of 3 s: median lag | 0.19 s | 4.2 s | 3.3 s |
| Is still late after capture's pause of 35 s: served rows that it lacks | | 0 | 0 |
| Is then promoted: served rows lost | 128, with a repair of 13.5 s | 0, and `fresh` after 1.6 s | 0, and `fresh` after 1.9 s |

`tests/sources/mysql/test_replica_gate.py` covers MySQL with and without GTIDs, and MariaDB.
