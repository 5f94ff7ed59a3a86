# MySQL: what a change costs

> Superseded in part by [the backlog and the lag](backlog-and-lag.md).

## Problem

The Python binlog library decodes about 40,000 rows a CPU-second, and the target is a backlog at 300,000 changes/s. A transaction of one row has five events, so even the
event loop cannot be Python. One kernel walks the events and checks their CRCs, a second finds the fields, and each column is then converted at once.

## Figures

`benchmarks/mysql_log.py`, updates of a table of 12 columns, on MySQL 8.4 without TLS. The machine had 150 to 250 runnable threads on 32 cores, so the CPU times are the
figures to trust, and the rates are lower bounds. Each cell has the range of three runs.

| Rows in a transaction | Columns read | Connector, µs | Changes/s | The server's sender, µs | Read and discarded, changes/s | Egress, bytes |
|---|---|---|---|---|---|---|
| 1 | 12 | 2.6 to 3.0 | 103,000 to 140,000 | 1.3 to 1.4 | 109,000 to 225,000 | 600 |
| 1 | 3 | 1.8 to 2.0 | 124,000 to 169,000 | 1.4 to 1.7 | | |
| 10 | 12 | 1.8 to 2.0 | 256,000 to 302,000 | 0.4 | 659,000 to 1,188,000 | 325 |
| 10 | 3 | 1.0 to 1.1 | 316,000 to 432,000 | 0.4 to 0.5 | | |

TLS, which is the default, adds 0.2 to 1.1 µs. The server's limit is its one sender thread: about 750,000 changes/s with one row in a transaction, and 2,500,000 with ten. A scan costs
2.0 to 3.7 µs a row here and 2.8 to 3.4 µs in the server, for 175 bytes.

## What each change gained

| Change | Of 300,000 updates, CPU-seconds |
|---|---|
| The field kernel reads by address, without reference counts, and prefetches the next rows | 0.30 to 0.13 |
| The integer kernel prefetches. A column's fields are a row apart in an 8 MB buffer, so each was a cache miss | 0.19 to 0.06 |
| The decimal kernel, likewise | 0.06 to 0.02 |

## What stands in the way

Receiving and decoding share one thread, and receiving alone takes 0.3 to 0.9 µs. The largest single item left is the field kernel, and then Arrow's `take` for text, which does not prefetch.
Egress is the server's: both images of every column, with no filter. `binlog_transaction_compression` is followed, but each such transaction passes through Python, and that was not timed.

The lag at 40,000 changes/s is not measured. On the loaded machine 16 writers reached only 5,000 changes/s, at which the lag was 0.73 s at the median and 1.7 s at p99.
One writer alone commits 20 rows in 2 to 4 ms, and each of the 16 took 66 ms. Whether the machine, row locks or `SHOW BINLOG EVENTS` slowed them is not known.
