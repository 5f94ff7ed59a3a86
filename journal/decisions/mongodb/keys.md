# MongoDB: `_id` as a key, and chunks

## Distinct keys with the same text

`_id` is a `VARCHAR` column, so `1` and `"1"`, or an ObjectId and its hex string, collide. Options, by reasoning:

| Option | Problem |
|---|---|
| Tag the text of the rarer type | Joins on `_id` no longer match what users see in the documents. |
| Key on `_id` alone if the collection has one type at start | One later insert stops the pipeline, and the fix changes the key, which is a reload. |
| A hidden type column in the key (chosen) | A join on `_id` needs an exchange, unless the planner partitions by `_id` alone. |

The column is one byte and nearly always constant. Numbers are one type, because MongoDB treats `1`, `1L`, `1.0`
and `NumberDecimal("1.00")` as one key.

Wrong guess: that an `_id` is immutable to the byte. `$set` refuses to turn `{a: 1}` into `{a: 1.0}`, but a
replacement does it, and the table then had two rows. Numbers inside an `_id` are now normalized too.

## Chunk bounds

`$gte` and `$lt` match only one BSON type, so chunks use the index bounds `min` and `max`. The server picks the
bounds with `$sample` and `$bucketAuto`, 32 samples a chunk. For 300,000 documents and a target of 25,000,
planning took 8 ms and the chunks had 10,833 to 38,727 rows. One cursor read 159,000 documents/s, and four read
491,000 to 495,000, at 21 B each.

Wrong guess: that a range with no `max` is open. It ends before MaxKey, so the mixed-type test lost the document
whose `_id` is MaxKey, and a sampled MaxKey bound gave error 51175. The last chunk now reads that key separately.

Chunks use majority reads, not snapshots. Reasoning: the backfill protocol needs no snapshot, and a snapshot
cursor fails after 300 s, so a chunk on a slow link would never finish.
