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

## Errors in a primary key

A key that did not fit stopped all views of its table, and in PostgreSQL cost two repairs of the shard, since the
correction also has the old key. Options, by reasoning:

| Option | Problem |
|---|---|
| A substitute value in the key's type | It can equal a real key |
| A hidden column in the primary key | A join on the visible key is then neither unique nor co-partitioned, for every such table |
| **The cell is an error like any other, and a raw key identifies the row** (chosen) | Two NULL columns in each row of a table whose key can fail, at [this cost](keyless-tables.md#the-mirror) |

The planner and the partitioning still see the declared key. Code that compares keys uses `TableSchema.key_names`, in
which NULLs are equal, and the mirror has a second index, which omits NULLs and so is nearly empty.

Two things nearly went wrong. A range delete tests the partition key, so a timestamp that had become NULL would have
survived its partition. And ClickHouse's stored row index would have had another schema, which makes a table count as new.

MongoDB's `_id` has a text for every value but invalid UTF-8. That now has one too, so its tables need no raw key.

## Join keys on the lookup path

A bad join key may match any row, so it blocks the view. The log kept such rows, but no lookup finds one that predates
capture or falls into a gap, and the view was published without it. A `$type` filter can use the index, but misses `3.5`
and `"no. 3"`, and adding it to each lookup repeats the work. So the mirror's backfill and repair, which had read nothing,
now scan with the predicate `IS ERROR`. The server reads the table once and returns only candidates: 1.1 and 2.6 s
for 300,000 documents, against 1.6 s for a full scan, on an overloaded machine. MongoDB's filter
lists what certainly converts, so it errs only towards more rows. `{path: null}` could not be in that list: under an
array index it matches nearly every document. The same filter showed that `amount > 5` had hidden the error in `3.5`.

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
