# The oracle

## Problem

A version must equal the join of the sources at exactly its positions. Comparing a quiet pipeline with the
sources' final contents cannot show that: a version that has half a transaction, or that joins a new delta
against the wrong state, is usually repaired by the next one. So the check needs the sources' contents at
arbitrary past positions, from something other than Crossfeed's own decoding of the logs.

## Design

The load generator records the whole image of every row that it writes, with the commit's position. A source row
at position P is its last image among the commits at or before P. The oracle defines the four tables as DuckDB
views of that rule over Parquet files, and runs the view's SQL unchanged on them. It keeps no state between
checks. An import-linter contract keeps it, and the generator, away from the product's packages.

## The position of a commit

| Store | Method | Checked in tests against |
|---|---|---|
| PostgreSQL | The writer keeps the xid. A thread finds the commit record's end LSN with `pg_walinspect` | a `test_decoding` slot |
| MongoDB | `operationTime` of a single write or of a transaction's commit | a change stream |
| Valkey | `INFO`, the transaction and `INFO` in one TCP write; the difference must equal the transaction's length | the bytes that a replica gets |
| Delta Lake | The table version after one MERGE | a read of each version |

Rejected by reasoning, not tried:

- `pg_current_wal_lsn()` before and after a commit only brackets it when there are several writers, and a bracket
  needs a tolerance.
- A second logical slot would decode every row again on the measured server, with the machinery that capture uses.
- `pg_waldump` prints a record's start and length, so its end would need our own arithmetic on page headers.
- A MongoDB bulk write outside a transaction has several cluster times, and the client learns only the last. The
  generator therefore sends none after the initial load, and this oracle does not cover them.

## A bug that only full size showed

The first 5-minute run gave a view of 44M rows where about 13M were due, and took 31 s to finish. The WAL query
selected `start_lsn::text` and then had `ORDER BY start_lsn`, which PostgreSQL resolves to the output column. Text
order is wrong once an LSN gains a digit, so the reader restarted too early and recorded commits several times.
Small tests never write enough WAL for that. A test now gets there with `pg_switch_wal()`. After the fix, a 90 s
run at 40,000 changes/s finished 0.8 s after its schedule.

## Comparison

Small views are fetched whole, and the differing rows are printed. For large ones the gateway computes
`count(*)` and `sum(hash(hash(row)))`. A sum, unlike XOR, changes when a row is tripled. Tests give both forms a
dropped, a doubled and a stale row, a value moved to another row, and each position off by one.

One check of a 10.8M-row view, over a record with 3.6M changes to orders, took 0.8 s and 11 to 13 CPU-seconds on
a shared 32-core machine. That made incremental replay unnecessary.

## Limits

- Positions are compared within one generation. After a restart that resets Valkey's offset, the record no longer
  orders old and new commits.
- The checksum needs the gateway and the oracle to use the same DuckDB version and column types.
- View SQL is evaluated by DuckDB on both sides, so a bug in DuckDB itself would go unnoticed.
