# What query nodes send, and to whom gateways send

## Problem

At full size the gateways were [the busiest hosts](../testing/where-the-time-goes.md). Besides [the first groups of many](top-groups.md), I ran every form of the three
mixes through query nodes, and counted the bytes that they gathered and the rows that left the kernel. Times are from a machine that lost
25 to 70% of its CPU to other guests, so counts of bytes and rows decided.

## Distinct counts

| Was | Is | Why |
|---|---|---|
| 16 bytes for each 64-bit word of a bitmap that is not zero | One to eight bytes of header, and a byte for each member, or the word | A carrier's customers are sparse: about 2 bytes each instead of 16 |
| Merged by hashing every word with its group | Each group's sets are decoded into one reused bitmap, or sorted if they are sparse | No table as large as the input, and no copy of it |
| Sorted words were listed in NumPy, at 24 bytes each, and then encoded | Encoded straight from the sorted numbers | A day's customers over six years exceeded a node's memory limit, and the query then gathered rows |
| Too many bytes for the gateway's memory: gather rows instead | Up to 16 passes over the temporary file, each for some groups | The rows are far larger still |
| One bitmap or sort for all groups | Ranges of a clustered key, such as the day, of 4M rows each | They fit the caches, and need no atomic instructions |
| A bitmap for each possible group, or else a sort | A second pass with bitmaps for only the groups that occur | 300 candidates among 10,000 groups |
| `count(DISTINCT k)` of a group key `k` sorted all rows | It follows from the key | |
| Each distinct count of 8M rows waited for the reader's one slot for large scans | Only those whose bitmaps exceed 8 MB | Small ones queued behind large ones, without a timeout |

Roaring bitmaps have about the same size, but need a dependency and a Python call for each group.

## Averages and variances of doubles

Shards exported DuckDB's states, so these read their rows as a stream. They now return sums, counts and variances from the kernel. The gateway adds the spread between
the parts' means, which it computes from their list, since a sum of squares would cancel.

## Replicas

A gateway chose the least busy replica, so each replica built and updated every result. It now ranks them by a hash of the address, the keys and the aggregates.
Conditions are left out, so that scans with new literals meet their rollup. A joining replica takes only its own share. A replica with over six more of
a reader's fragments than another is passed over. This is tested for balance, and has not been timed.

## Fixed costs

A repeated tile on four shards had these shares of a node's time in a profile:

| Part | Share | Now |
|---|---|---|
| Decoding the plan, and printing it for the allow-lists | 30% | Cached by its bytes |
| Compressing a few rows | 10% | Not below 32 KB |

The gateway caches each encoded fragment, and begins no DuckDB transaction, which was 1.4 of its 19 ms under the profiler. What remains is flat: about 1.2 ms on each
node and 3 to 7 ms on the gateway, on that machine.

## Extracts

A plain scan's rows no longer pass through DuckDB. A kernel writes the text of numbers, dates and timestamps, and DuckDB formats only a part that has an
unusual value, such as a year before 1. Ten columns took 1.4 µs a row under the profiler on that machine, before the framing copied words instead of bytes. The
target of 0.5 µs has not been shown. Through query nodes, DuckDB still formats the rows.

## Python or the kernel

`benchmarks/query_mixes.py` now times the kernel apart. This is one run of the fair mix on 20M rows without query nodes, after 1,500 queries, on the same busy machine:

| CPU ms a query | Crossfeed | Of which the kernel | Without maintained results | DuckDB | ClickHouse |
|---|---|---|---|---|---|
| 500 queries | 22.6, median 11.3 | 9.8 | | | |
| The first 150 of them | 27.6 | | 22.9 | 88.7 | 70.9 |

So a query costs 0.39 of the better peer's CPU at this size, against a target of 0.1 at 100M rows, which has not been run. The run without maintained results came second, with all its plans cached.
Maintained results were still being built, and had gained nothing yet.

The median query is nearly all Python, and its profile is flat: setting up the scan and its programs, decoding the groups, and the session take similar shares. A new
shape costs about 20 ms on the gateway and 10 on each node, once in each reader. The kernel's vector instructions take 0.1 to 0.25 ns a row each, and its gathers and updates of
states 0.5 to 1.0. Registers beyond the first cache were my guess for its cost, but a chain over eight registers ran no slower.
