# Valkey: a copy of the keys inside the connector

## Problem

Connectors must emit blind writes. Valkey's stream carries `HINCRBY`, `APPEND`, `RENAME` and `COPY` as the
client sent them, so the new row depends on the old one. A full resync is routine and must not reload a view.

## Options (reasoning; only the last was built)

- Read every changed key from the server. Each position then needs a read, the read is always ahead of the
  stream, and a resync has nothing to diff against.
- Send relative operations to the engine. That breaks the backfill protocol, which replays the log over rows
  that may already contain it.
- Keep the captured fields in the session, and emit the difference between consecutive exact states. A
  resync, `SWAPDB`, `FLUSHDB` and an added column all become "replace the overlay, then diff", and backfill
  chunks come from the copy, so the server is scanned once.

The copy is a dict from key to a MessagePack array, plus an overlay of the writes since the last checkpoint.
Chunks read only the committed dict: a value that goes A, B, A between checkpoints is in no difference, so a
chunk that had seen B would stay wrong.

The names of uncaptured fields are not stored, so `HDEL` of the last captured field cannot tell whether the
hash still exists. That case reads the key again. Storing the names would cost unbounded memory for hashes
that are used as maps (reasoning).

## Measurements

1M hashes with three fields, two captured; Valkey 9.1 through a byte-counting proxy; one run on a loaded
32-core machine.

| | |
|---|---|
| Scan to first checkpoint | 10.8 s (7.8 CPU-seconds), of which 3.4 s convert, commit and snapshot |
| Bytes from the server | 51.6 MB |
| Copy | 138 B a key (object sizes); RSS grew by 260 B a key, with the scan's temporary objects |
| Snapshot; restart from it | 5.9 MB; 1.3 s |
| All backfill chunks | 2.9 s |
| Stream, per CPU-second | 121,000 `HSET`, 120,000 `HINCRBY`, 402,000 `SET` of other keys |

## Wrong guess: COPY copies the value

The first version copied the source's packed value to the target. The seeded fuzz test passed, because it has
no TTL that expires while it runs. A probe with active expiry switched off ran 14 commands on a hash with an
expired field, and found one divergence: `COPY` omits such a field, and no `HDEL` follows for the target, so
the stale value stayed for good. `COPY` into a hash table now reads the target. `RENAME`, `MOVE`, `HINCRBY`,
`HSETEX` and a restart from an RDB file converged without help.

## Reading from a replica

A replica hides a key that has expired by its own clock, while the primary's `PERSIST` may still be in transit.
Trusting that read loses the row; a test reproduces it. On a replica an absent key or field is therefore
unknown, and a command that depends on it causes a read. A replica also sends no `SELECT` after a full sync, so
the selected database comes from the RDB's `repl-stream-db` field.

## Keys that do not fit their placeholder (reasoning)

`tier:007` would merge with `tier:7`, and skipping it or `tier:abc` would drop a row silently, so both stop the
source. `tier:1:history` has another shape, and usually belongs to another family of keys, so a numeric
placeholder does not match a colon. Errors are raised only after reading to the head, since otherwise every
restart would stop at a value that has been corrected since.

## CPU per key

300,000 hashes with two fields, by `python -m benchmarks.sources valkey`. The four versions ran side by side
on busy cores, three times. Microseconds of CPU per key:

| Version, each adding to the last | Scan and chunks | `HSET` |
|---|---|---|
| Before | 13.7 to 14.6 | 11.4 to 14.7 |
| Rows built without Python objects: a kernel unpacks the fields, and Arrow parses integers and slices keys | 6.8 to 8.5 | 9.5 to 11.6 |
| Reads stored in bulk | 6.4 to 7.5 | 9.0 to 14.0 |
| An `HSET` of all fields skips the old value | 6.3 to 7.9 | 7.5 to 9.6 |

What remains is per-key Python: parsing replies, and dictionary probes that miss the CPU's cache. A columnar
copy with a compiled parser would remove it, and was not built, because tiers change rarely. It would matter
for the scan: 5 million keys take about 50 s. [scan.md](scan.md) continues from here.

## Snapshots of the copy

Metering showed 1.2 MB forwarded for 1,341 changes. Each increment counted as 4 kB against the last snapshot, so
a 200 kB snapshot was written again every 20 s. A snapshot now waits for at least 256 increments, or 1 MB of them.
