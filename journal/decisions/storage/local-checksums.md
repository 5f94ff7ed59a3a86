# Checksums of local files

Forty flipped bits in a worker's mapped files gave 19 to 9,405 wrong rows among 2M orders, in five runs of five.
The rows were committed, so they survived a restart. Once, the view could not be loaded again.

## When to verify (reasoning; only the last was built)

| Option | |
|---|---|
| A background scrub, or a check at a page's first use | The kernel can read the page again at any time, and does not tell the process |
| A buffer pool, with a check at each `pread` | Replaces the page cache and the concurrent prefetch, and needs a memory budget |
| A page's checksum at every access | 4 KB of hashing for a 30-byte record |
| Copy a record or 8 index entries, verify the copy, and use only that (chosen) | Reads the cache lines that the access needs anyway |

A checksum beside the data accepts a page whose last write was lost. That matters for records, because slots are
reused. A generation for each slot would add a cache miss to every read, so 128 slots share one stamp in memory.
Index runs are immutable, and keep their checksums in memory, at half a byte an entry. Heaps only grow.

## Cost

`benchmarks/workers.py freight --workers 2 --changes 4000000`, with and without checksums at the same time on a busy
shared machine. The figures are the workers' added CPU time, over three or four pairs.

| Variant | Backfill | Changes |
|---|---|---|
| Records transposed into words, with a 128-bit multiplication for each pair | 11 to 19% | 10 to 27% |
| One masked vector copy and the NH hash, for records and index lines | 11 to 21% | 11 to 15% |
| The same, after the engine became a graph of operators and cheaper | 3 to 16% | 13 to 19% |
| Writes as overlapping words instead of masked ones, and aligned copies | 5 to 7% | 16 to 18% |

The last step cut the store of a record from about 25 ns to between 6 and 10 ns. The `wide` workload showed no
difference. The aim of 10% is missed for changes, where the checks add about 0.3 µs to each. The files are 13% larger.

A random read of one column went from 6 to 12 ns, and costs nearly as much as a read of five. A write into every
eighth slot went from 24 to 43 ns, of which the new stamps take 9. A probe verifies inside its loop over matches,
whose branches are unpredictable. A branch-free pass before that loop was not tried.

A later profile of `freight` was flat: 29% in all kernels, 20% in Python, 16% in Arrow and zstd, 11% in Linux and 10% in
NumPy. The checks stayed as they were, and their share was not measured again. The join now makes fewer of them: it reads
a row's partition and key together, and makes no padding probes for an updated right row.

LLVM vectorized a plain sum of 128-bit products, and the checksum of a byte range ran at 1.8 GB/s. With a serial
dependency it stays scalar and reaches 11.8 GB/s from memory, where NumPy's `max` reached 13.4.

## Other files

| File | Finding | Remedy |
|---|---|---|
| DuckDB's database | Has checksums | None |
| DuckDB's spill files | Have none. Twenty flipped bits per file gave a wrong sum and no error | `temp_file_encryption`, for its tag. Writing and reading 140 MB took 6.6 CPU-seconds instead of 0.3, because the wheel has only a slow cipher |
| Spools, comparisons, ClickHouse results | Arrow's format has none | A CRC-32 in memory for each 64 KB |
| Numba's cache | An altered constant in the machine code was executed | A digest in each file. Numba has no hook, so two methods are replaced |

## Result

With 2M orders, 40 bits were flipped in one of two workers and all orders were updated, three times. The worker
reloaded once each time, and the view's counts and sums were right. Before, the first update was not served in 120 s.

## Repairing earlier damage

| Option | |
|---|---|
| Correct the reported rows in place | A wrong row id or partition is invisible in the rows, and damaged layers cannot be loaded |
| Rebuild, and compare only the mirrors that differ | Trusts the hidden columns of the others |
| Plan the view again | A partial mirror is no donor, so its table would be scanned |
| Copy the definition, seed it from all mirrors, and compare them all (chosen) | Costs the egress of one more `verify` |

With three damaged orders, one run each:

| Orders | Seconds | Bytes from PostgreSQL | Those of the first load |
|---|---|---|---|
| 200,000 | 6.0 | 36,039 | 9,431,019 |
| 2M | 17.5 | 43,500 | 93,980,400 |
