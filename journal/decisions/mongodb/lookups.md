# MongoDB: lookups and predicates over loosely typed fields

## Problem

A column is the result of decoding, and many BSON values decode to one value: `7`, `7.0` and
`NumberDecimal("7.00")` as `BIGINT`; an ObjectId and its hex string as `VARCHAR`; the double and the decimal
`19.99`, which the server considers different, as `DECIMAL`. A lookup or filter that misses one loses a row.

## Keys

| Option | Outcome |
|---|---|
| Convert the field in the server, with `$expr` | Not built. No index can answer it (reasoning). |
| Send only the type that a sample has | Not built. One later write of another type is lost silently (reasoning). |
| Send every value that decodes to the key | Chosen. `BLOB` and `JSON` have no such finite list, so they never count as indexed. |

The `$in` array is built as raw BSON by Arrow. A hex key costs two index probes, as a string and as an ObjectId:
100,000 such keys took 40 queries and 1.4 s, at 18 B and 10 µs a key. Several columns give one `$in` each. That
can return their cross product, which the interface allows.

Lookups use the collection's collation, because only then do its indexes apply. That widens equality, so two
queries can return one document, and results are deduplicated.

## Filters

A comparison is pushed only for the BSON types in which both systems agree, and any other type passes. The
plain translation would also be a superset of the passing rows, but it would hide the string `"12"` in a
`BIGINT` column, which a mirror reports as an error.

The test compares every operator and value with DuckDB. It found one wrong guess: that the candidates of a key
can also serve `NOT IN`. The double nearest to 2⁶³ + 1 is 2⁶³, so that row was excluded too.

The change stream drops only inserts. Without pre-images, no other event shows that its document failed the
predicate before.

A changed predicate resets the last captured event in the resume token, as a backfill does, because lookups can
then read writes that had no event. So a server restart before the next captured event counts as a gap. Without
a restart, a changed predicate costs nothing.

## Keys that are newer than the snapshot

With the log 10 minutes late, the other sources lagged by 6.7 s, and by 22.6 s on a saturated machine. The first
guess was the cost of reading old document versions. But a probe that looked up existing keys read fewer bytes at an
old position than at the present.

A pipeline's run at 40,000 scheduled changes/s showed lookups growing from 0.08 s to 3 s within three minutes of
delay. The server's slow query log had 1.4 s of CPU for 320 examined keys, nearly all between two yields. New orders
have the highest keys. By inference, the seek for one finds no visible entry, and steps over every later insert:
about 400,000 by then.

| Option | Outcome |
|---|---|
| Read the column's maximum at each position | Not built. A reverse scan steps over the same entries (reasoning) |
| Read the present maximum | Not built. It bounds nothing useful, and a delete makes it too low (reasoning) |
| Read the maximum once, and raise it from the log at each checkpoint | Chosen |

A lookup then averaged 0.08 to 0.19 s in every minute of the delay, and no query took a second of CPU. The other
sources' maximum lag was 4.5 s, on a machine that lost up to 39% of its time to other virtual machines.

The bound covers only the end of the index. A key with a very high value, or inserts that cluster elsewhere, would
bring the cost back.

## Pages

A page is a range of the `_id` index whose end comes from a covered `skip`. Reasoning: `limit` on the filtered
query would scan without bound when few documents pass. The range grows or shrinks towards a quarter of a second.
