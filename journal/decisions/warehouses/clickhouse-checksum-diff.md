# ClickHouse: an exact log from checksum polls

## Problem

ClickHouse has no log. Earlier prototypes showed that watermarks, block numbers and materialized views each
miss changes, and that comparing bucket sums of row hashes does not. Three decisions remained: the hash, the
state, and a backfill that agrees with polls that cannot be repeated.

## The row hash

2M rows of three columns, a third with a NULL, one thread, three runs each:

| Expression | Time | Result |
|---|---|---|
| `sipHash64(id, s, r)` | 0.13 to 0.17 s | **Wrong**: NULL for 666,667 rows, which `sum` skips |
| `sipHash64(tuple(id, s, r))` | 0.13 to 0.14 s | Counts every row; how it encodes NULL is up to the server |
| `sipHash64(id, s, isNull(r), ifNull(r, 0))` | 0.16 to 0.17 s | Needs a default per type, also inside arrays and maps |
| `xxh3` of the RowBinary encoding | 0.19 to 0.30 s | Not reliably faster than the next |
| **`sipHash64` of the RowBinary encoding** | 0.23 to 0.27 s | Chosen: one unambiguous encoding for all types |

## State and backfill

By reasoning, not measurement. Bucket sums alone cannot name a deleted key. A copy of all rows makes backfill
trivial but holds the table in capture's memory. The connector keeps the key, a 16-bit key hash and the row
hash, which also drops the unchanged rows of a fetched bucket and lets the bucket count follow the table size.

Chunks then come from the live table, and the usual argument for backfill fails: a value that goes from A to
B and back between polls can be in a chunk as B and never in the log. So a chunk keeps only rows that match
the last poll's hashes, and makes the next poll report the rest. The price is that keys and hashes are
downloaded twice, 50% on top of the backfill of this narrow table.

Each poll is also verified against the digest of its first scan, so correctness does not depend on the two
scans sharing a snapshot.

## Figures

chdb with two threads, three columns, bytes counted by a proxy, on a shared machine. Polls ran three times.

| Rows | First poll | Backfill | Idle poll | Poll with 100 changed rows |
|---|---|---|---|---|
| 100,000 | 1.1 MB | 2.1 MB, 0.2 s | 2 KB, 45 to 51 ms | 123 KB down, 27 KB up, 0.15 to 0.20 s |
| 1M | 11 MB | 22 MB, 1.0 s | 2 KB, 79 to 85 ms | 158 KB down, 180 KB up, 0.33 to 0.39 s |
| 10M | 110 MB | 228 MB, 26 s | 2 KB, 0.30 to 0.50 s | 389 KB down, 704 KB up, 1.9 to 3.2 s |

An idle poll asks only for the digest, so it uploads 2 KB instead of the bucket sums. Backfill time is
quadratic, because each chunk scans the table.

## Wrong guesses

- I assumed that `FINAL` hides cancel rows. `VersionedCollapsingMergeTree` returned an unmatched one as a
  live row, so the queries filter on its sign column.
- I assumed that `FINAL` on `SummingMergeTree` drops a row whose sums are zero. It returned the row, and the
  connector reports what `FINAL` shows.
- The driver's URL parser ignores the scheme and infers TLS from the port (seen in its source), so the
  connector parses URLs itself.
