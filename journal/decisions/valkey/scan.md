# Valkey: the scan's bytes and time

## Problem

A scan sent `SCAN`, then one `HMGET` per key. That read 43 B for a key whose content is a customer number and one
of a few tier names, which was 8% of all that the freight view's mirrors read. It also took 10 s per million
keys, and orders cannot load before tiers ([backfill.md](../capture/backfill.md)).

## What each change gained

1M hashes with one captured field, Valkey 9.1 behind the test bed's proxy, from opening the session to the last
chunk. The versions ran alternately, three times, on busy cores.

| Version, each adding to the last | B per key | Scan, s | Chunks, s | Total, s | Capture's CPU, s |
|---|---|---|---|---|---|
| `SCAN` and `HMGET` | 43.1 | 6.9 to 8.0 | 1.2 to 1.8 | 9.5 to 10.5 | 6.0 to 6.8 |
| A script packs each page; chunks are cut without probing the copy | 7.9 | 7.2 to 7.6 | 0.4 to 0.7 | 8.2 to 9.3 | 2.6 to 3.2 |
| `HGET` for a single field; the next page is prefetched | 7.9 | 4.9 to 5.3 | 0.3 to 0.5 | 6.1 to 6.6 | 2.3 to 2.9 |

The script groups a page's keys by value and drops their common prefix. What remains is 6.9 B for a key's digits
and separator, and 1 B for each page's `INFO` replies. Values that are all distinct are sent in full.

## Wrong guess: less Python makes the scan faster

The first script halved capture's CPU and left the scan's time as it was. The work had moved into Lua, and the
server, which has one thread, now spent 5 CPU-seconds instead of 3. Median milliseconds for a page of 1,000 keys,
from 150 interleaved calls each:

| Script | ms |
|---|---|
| `SCAN` alone | 1.4 |
| With an `HGET` per key, whose reply is discarded | 3.2 |
| The same with `HMGET`, whose reply is a Lua table | 3.9 |
| The whole script, with `HMGET` | 5.4 |
| **The whole script, with `HGET`** | 4.4 |
| The same, with the read inlined, or without removing the prefix | 4.2 |

So `HGET` gained about 1 s per million keys, and by subtraction the prefetch gained the other 1.2 s. No script can
be more than 27% faster than this one. Beyond that, only more shards help. During backfills on an oversubscribed
machine, the server's own latency statistics gave 4.5 ms per transaction at the median and 13 ms at p99.

A prefetched page holds at an offset before the call that returns it. Reads must be stored in offset order, so any
other query on the connection discards the page.

## Why a rescan still reads as much as a load (reasoning; not built)

After 0.1% of the keys had changed, a full resynchronization read 7.9 MB, against 43.1 MB before. That is still
99% of a load. Nearly all of it is key names, and a checksum cannot replace those cheaply.

- **A checksum per page.** Capture would have to know which keys a page holds. That depends on the hash table's
  size and on a seed that each server process draws, and a resynchronization often follows a restart or failover.
- **A checksum per bucket of our own hash.** Finding 1,000 changes takes tens of thousands of buckets. A read-only
  script keeps nothing between calls, so each page of 1,000 keys would return nearly 1,000 partial sums.
- **Send the copy's keys with their checksums.** That finds changed and deleted keys with almost no egress, but not
  inserted ones. Comparing counts cannot prove that there are none, because `SCAN` may repeat a key.

Sending numeric keys as binary integers would save about 2 B of the 7.9, for that one kind of key.
