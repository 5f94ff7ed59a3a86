# What a worker and an exporter spend on loading

**Problem.** After a restart, 50M source rows for each worker should advance within 15 s, and the export within 30 s more. Both roles decode and index every row again.

Profiles are from `benchmarks/workers.py --compact` with 7M source rows, and `python -m benchmarks.export restart 10000000`, on an overloaded machine.

| Role | µs a row | Of the one thread that stores the rows | The disk's limit, at 525 MB/s |
|---|---|---|---|
| Worker | 0.54 | Records 38%, indexes 30%, cancelling deleted rows 29%. Other threads decompress | 0.03 µs to read the layers, or 0.08 to read its own files |
| Exporter | 0.57 | The index of the table's rows 40%, fact rows 25%, their two indexes 35% | Not computed |

So 50M rows take about 27 s in either role. That meets the export's target with one dimension, and misses the worker's by a factor of three, given 6 s to start.

| Change | Expected gain, with spare cores |
|---|---|
| A thread cancels the next batch's deleted rows, in both roles | Up to 29% |
| The exporter loads its row index in four threads, beside the fact rows | Up to 40% |

**Neither gain was confirmed.** With the cores contended, six restarts of the exporter took 8.6 to 11.2 s before and 6.7 to 10.4 s with the second change, for about a tenth more CPU time.

**Not built: keeping a worker's files.** That is the only way to the limit. They are unnamed and changed in place, and their checksums, slot states and index directories are in memory, so a worker needs a checkpoint that a kill cannot tear.
An exporter cannot load lazily either: with a dimension that changes in every commit, each commit needs the fact rows by their join key.
