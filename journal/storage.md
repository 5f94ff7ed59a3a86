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

A first compaction rule merged runs of equal "level". Large steps, such as fan-outs, break such runs and
leave the layer count unbounded. The rule now picks the window that rewrites the fewest rows per layer
removed. In a simulation of 4,000 steps it rewrote less than three rows per row changed.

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
