# Stored layers, manifests and takeover

## One format

Mirrors, exchanged copies and views are all lists of layers of inserted rows and deleted keys. One fold
serves loading, following and compaction. The alternatives were compared by reasoning.

| Option | Outcome |
|---|---|
| A byte range per partition in each log object | 64 partitions and 6 relations give 384 tiny batches per version, which compress badly. |
| **One piece per relation and worker, with a partition column** | Chosen. A reader with another range filters, so the worker count can change at a restart. It also makes 16,384 partitions free. |
| Checkpoint mirrors from the workers' memory | Saves the fold, but views are not in memory, so a second mechanism would be needed. |
| Treat segments as the mirrors' log | Halves the writes, but one worker's recovery would need every other worker to redo its exchange. |
| Parquet for compacted layers, Arrow for the log | Two codecs. Arrow IPC with zstd serves both. |

The fold reads newest first and holds only the deleted keys that have not met their row. For a list that
starts at the empty view that set must end empty, which checks every load and every full compaction.

The first fold handled one piece at a time, with a thread handoff, an index insert and a probe for a few hundred
rows. It now cancels keys within batches of 8 MB, and indexes only the deleted keys that outlive their batch. That
index is in memory-mapped files, like a worker's. CPU-seconds after 300 versions of 10,000 changes to 2.8M rows, from
`benchmarks/workers.py --compact`, with the three variants running at the same time:

| | Merges during the versions | Full merge | Reload of four workers |
|---|---|---|---|
| Before | 13.9 | 5.5 | 9.4 |
| Packed records and byte planes | 13.1 | 5.8 | 10.2 |
| Also batches | 3.8 | 3.3 | 3.5 |

A first compaction rule merged runs of equal "level". Large steps, such as fan-outs, break such runs and
leave the layer count unbounded. The rule now picks the window that rewrites the fewest rows per layer
removed. In a simulation of 4,000 steps it rewrote less than three rows per row changed.

All layers are merged when there is a dead row for every two live ones. The first rule waited for one each, and I
took that to bound disk use at twice the live data. But an update stores 54 B, and a merged source row 17 to 21 B.
By those figures, 70M rows under 50,000 updates/s would have grown fourfold over half an hour. Their full merge
takes 63 CPU-seconds and about 1 GB of memory, so doing it twice as often adds about 0.7 µs a change.

## Compression

Tables from a run at 50,000 changes/s, each encoded once in one process, on a machine at load 70, so only the
byte counts are precise. Each cell is bytes, then nanoseconds to encode and to decode, per row.

| Codec | Order segments (9,300 rows) | Step pieces (700 rows) | Backfill pieces (380,000 rows) |
|---|---|---|---|
| Arrow IPC with zstd 1 per buffer, the first choice | 11.1, 298, 218 | 12.7, 328, 211 | 12.0, 188, 294 |
| One zstd 1 frame over the whole IPC stream, the second | 9.2, 132, 57 | 14.1, 222, 179 | 12.0, 265, 109 |
| Arrow IPC with LZ4 | 16.9, 126, 26 | 20.3, 90, 58 | 25.4, 113, 90 |
| Parquet with delta encodings and zstd | 10.4, 131, 70 | 12.4, 390, 253 | 10.0, 112, 55 |

Per-buffer compression pays a set-up cost for each of a table's buffers. Parquet is best for large pieces and
worst for the small ones, which are on the path of every version.

zstd then took a quarter of the workers' time, mostly to find the zero bytes of 64-bit integers. **Byte planes**
(`columnar/byte_planes.py`) remove those first. The transform treats the whole stream as words, so unlike an encoding per
column it has no cost per buffer. Best of four in one process, with cells as above:

| Table | Arrow bytes | zstd 1 | **Planes, zstd 1** | Planes, zstd -1 | Planes, LZ4 |
|---|---|---|---|---|---|
| Freight order segment, 2,000 rows | 33 | 8.9, 80, 39 | 7.2, 43, 28 | 7.9, 28, 18 | 8.3, 17, 12 |
| Freight order chunk, 500,000 rows | 33 | 6.3, 75, 33 | 4.5, 29, 20 | 6.6, 23, 16 | 7.0, 19, 14 |
| Shipment piece, 480 rows | 75 | 22.1, 229, 125 | 18.5, 179, 111 | 19.9, 145, 79 | 23.7, 86, 42 |
| Piece of a 13-column view, 19,000 rows | 152 | 29.5, 422, 179 | 23.8, 126, 67 | 26.4, 106, 52 | 30.4, 75, 33 |

zstd 1 stays because segments cross the billed link. Text, floats and 32-bit columns gain nothing from the planes.

## Commit and takeover

The coordinator never tells a worker that a version committed. The next request names its base manifest,
and the worker commits, rolls back, follows or reloads to reach it. A change of coordinator, a lost message
and a standby's catch-up are therefore the same code.

Reassigning all partitions whenever a worker leaves was the first idea. It makes every survivor reload,
twice if the worker comes back. Ranges are fixed instead, a worker can hold several, and a row's state byte
has a third bit for the committed version so that survivors roll back in place.

## Reads through the object store

Segments reach workers, and layers reach gateways, through the object store. Only the exchange is node to
node. On a local directory this is a page cache read. On S3 it adds requests to the lag and exposes it to
the store's tails, which hedging limits but does not remove.
