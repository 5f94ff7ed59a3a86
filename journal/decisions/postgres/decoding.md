# PostgreSQL: one compiled decoder for the log and backfill

## Problem

Capture must take 40,000 changes/s with headroom, backfill must reach 1M rows/s, and both must give the same
value for every type.

## Options

The figures in this table come from prototypes made before the connector, on the same machine. Pairs are for
1-row / 100-row transactions.

| Option | Result |
|---|---|
| psycopg 3 `get_copy_data`, no parsing | 8-9 / 4 µs per change |
| psycopg2 with `struct` parsing | 8.5-10.5 / 6.1 µs per change |
| numba calling libpq, with decoding | 0.9-1.7 / 0.5-0.6 µs per change |
| Backfill with ADBC | 1.3-1.4M rows/s, but a second decoder with its own type mapping |
| Backfill with psycopg 3's binary COPY loop | 0.14M rows/s |

Binary COPY and binary pgoutput both arrive as CopyData messages and use the same value formats. So one loop
receives both, each format has a small kernel that locates fields, and one decoder turns fields into Arrow.
ADBC is not used.

## Measured

PostgreSQL 18 on loopback, 3M rows, 6 of 7 columns, a shared 32-core AMD EPYC machine at load 9 to 13. CPU time is
that of the connector's process, including system calls and the catalog check. Three runs each, 0.25 s batches.

| Workload | Per second | CPU µs each |
|---|---|---|
| Backlog, 100-row transactions | 139k-213k changes | 0.73-1.0 |
| Backlog, 1-row transactions | 64k-124k changes | 1.3-2.2 |
| Live, 100-row transactions | 39k changes (the offered rate) | 1.9-2.1 |
| Live, 1-row transactions | 27k-33k changes (40k scheduled from one writer) | 3.7-4.1 |
| One 3M-row delete (one run) | 153k changes | 1.1 |
| Backfill, 1 thread | 1.5M-2.4M rows | 0.21-0.25 |
| Backfill, 2 threads | 3.4M-4.1M rows | 0.25-0.26 |

The aim of 1 µs is met for a backlog of larger transactions and missed for live traffic, where the process used
8 to 12% of a core. The difference was not profiled; fixed costs per batch and per 10 ms wake-up are the likely
cause (reasoning). The backlog rates use about a sixth of a core in the client, so the server's sender limits them.

Planning 13 chunks from a page sample took 16 ms. The largest chunk had 328k rows for a target of 250k.

## Types

- Unconstrained `numeric` is `DECIMAL(38,18)`, and a value that does not fit stops capture. `VARCHAR` would hold
  every value, but each view would need a cast, and that cast rounds silently (reasoning).
- Intervals and arrays are carried as DuckDB's text form, so DuckDB formats them and the decoder checks that the
  text casts back to the same value. That check failed for `JSON[]` with the element `[1, 2]`, which was a wrong
  guess that every list has an exact text form. Arrays of JSON are now `VARCHAR[]`.
- `time '24:00:00'` is kept. DuckDB reads it, although Arrow's full validation rejects it.

## Other server versions

The suite was run once on PostgreSQL 17.10 and 14.23. Its failures there (4 and 12 of 128) were tests that use
newer SQL, one error with other wording, and one test that assumed the physical order of rows, since corrected.
On 14 that excludes the test of all types.
