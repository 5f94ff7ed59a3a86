# Bad values, bad keys and gaps stay local

## Values

One mistyped field in MongoDB made capture start a new log and compare the whole shard. A view that did not read the
field lagged by 8 s at 200,000 documents, and by 57 s at 2,000,000. Connectors now fill an error column instead
(`model/cell_errors.py`). From `benchmarks/source_values.py bad-value`, three corrections at each size, on shared cores:

| Documents | Lag of the other view: before, during | Correction served after |
|---|---|---|
| 200,000 | 0.84 s, 0.77 to 0.93 s | 0.48 to 0.52 s |
| 2,000,000 | 0.89 s, 0.76 to 0.84 s | 0.28 to 0.41 s |

An error cell is stored as NULL, so its checksum matched a source row whose bad value had since been removed. Rows with
an error now never match.

`"3"` in a `BIGINT` column loses nothing, but `$in: [3]` does not find it, so a mirror and a lookup would disagree.

| Option | Cost |
|---|---|
| Convert only columns that are not looked up | A view's rows would depend on its access path |
| Add `$type: "string"` to each lookup | Reads the whole collection if all its keys are strings. Used for decimals, doubles and timestamps, which have many spellings and are rarely keys |
| Accept one spelling, and look up both | Twice the values in each `$in`. Used for integers, UUIDs, dates and booleans |

This nearly made `crossfeed init` declare postal codes as integers, since it inferred types by trying conversions.

## Keys and gaps

A batch can name a table that has a gap, or one that has no valid contents, such as with a duplicate key. The capture
record keeps the last of each by table, so its size is bounded and the coordinator's decision is a pure function.
Marking segments instead would have needed a segment for each event, and a scan of the headers to find it.

A bad key could have been treated as a gap that ends at the correction. That would read a Delta table again in full.
The connector can compute the net change across the bad versions, so a view only has to avoid stopping inside them.

## Large values

Chunks had 250,000 rows, whatever their size. Each connector now estimates the decoded bytes of a row, and aims at
32 MB. Parquet's own sizes count a dictionary's values once, so the estimate decodes a first batch. Splitting a row group
made each chunk read it from the start, so its chunks now share one pass.

Peak anonymous memory in MB while values of 1 MiB are loaded (`large-values`, one run each):

| Source | Values | Capture | Two workers | Gateway |
|---|---|---|---|---|
| MongoDB | 1,000 | 600 | 765 | 1,343 |
| MongoDB | 2,500 | 822 | 809 | 2,918 |
| Delta Lake | 1,000 | 877 | 744 | 1,249 |

Valkey's capture holds every value by design. It took 3,001 MB for 1,000 values, 2,611 MB once its state was encoded in
parts, and 1,791 MB once a scan's reads were split as well. The estimates are means, so a cluster of large values
among small ones still makes a large chunk.
