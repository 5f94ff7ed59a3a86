# MySQL: the backlog and the lag through a whole pipeline

Supersedes in part: [what a change costs](decoding-cost.md)

**Problem.** The targets are a p99 lag under 1 s at 40,000 changes/s, and a backlog at 300,000 changes/s. The only figures were of the connector alone, on an overloaded machine: 103,000 to 432,000 changes/s.

## The lag

The writers had reached only 5,000 changes/s, and the suspects were row locks and `SHOW BINLOG EVENTS`. The Performance Schema cleared both: 0.75 s of lock waits, 0.7 s of that statement, and 189 s in `COMMIT`,
which syncs two logs in 4.3 ms. Sixteen serial writers then reach 32,000 changes/s, so MySQL gets 32. The connector needed no change.

## The backlog

`benchmarks/mysql_log.py` now also times a pipeline. Capture's log thread is its limit. With one-row transactions over TLS it took 2.1 µs a change, of which 0.7 to 1 went to
receiving: Python reads one TLS record of 16 kB in each call.

Each cell has three alternating runs on a machine with a load average of 20 to 110, in thousands of changes/s. Only the rows of one pair can be compared.

| Variant | Connector, plaintext | Connector, TLS | Pipeline, TLS |
|---|---|---|---|
| One thread | 518 to 553 | 451 to 461 | 257 to 288 |
| **A thread receives while the last buffer is decoded** | 468 to 573 | 492 to 509 | 217 to 318 |
| The same, in the second comparison | 523 to 590 | 452 to 535 | 363 to 375 |
| It also receives while the events are scanned | 400 to 675 | 408 to 666 | 281 to 377 |

The thread gains 10% over TLS, which is the default, for 15% more CPU time in a backlog. The pipeline's gain is within the noise. A profile predicted another third for the last row. That did not show, so it was dropped.

[The manual](../../../docs/reference/sources/mysql.md#cost) has the figures of an otherwise idle machine. A mistake spoiled its runs of one-row transactions: a PostgreSQL backlog was being written beside them, and the virtual CPUs
waited 159 s for their host. The pipeline reached 306,000, 210,000 and 235,000 changes/s, while the reader that only discards the log fell from 1,279,000 to 716,000. A timeout cut the third run with ten rows.
One more run of the script, at a load average near 70, gave 255,000.

**Not tried:** converting the columns in parallel, a CRC by carry-less multiplication (the event loop is a fifth of the thread's time), and the protocol's compression, which would also cut the egress.

## The fault test

`cut`, `blackhole` and `delay-log` on MySQL, `cut` on MongoDB and Valkey, and `kill` of the captures of MySQL and Iceberg passed at 2,200 changes/s. The first attempt failed `staleness`: its delay of 25 s was held for 31 s, and
the check starts at 30 s, so no sample fell in between. A delay of 40 s leaves the check 16 s.
