# One memory budget for a serving node

## Problem

At full size, query nodes used 22.5 to 25.2 GiB under a `memory_limit` of 17 GB. The limit was a set of independent fractions: half for rows, a quarter for queries,
and constants for caches. The key index, old versions and whatever the allocators kept had none. A query failed only once the readers had grown by half the limit, and DuckDB could go that far past it.

## Decision

Measure the node, and let the parts that can shrink take what the others leave. The writer publishes its private memory, the shared heap, the fork server and PostgreSQL's processes. Each reader publishes its own.

| Part | How it draws on the budget |
|---|---|
| Aggregations, sorts, joins and the gateway's merges | They reserve an estimate from sampled rows. An aggregation takes half of what is available, down to a quarter of a query's share, and is split. If its result does not fit, it waits for all |
| DuckDB's buffer pool | Its limit is its use plus half of what is unused, and at least one query's share |
| Resident rows | Their limit is their size plus what is unused, at most `max_resident_bytes`. Rows that were not read for 60 s also give way to reservations |
| Kept results and the change log | Shares of the rows' current limit |
| Readers' caches | Halved every 2 s while the node is above 95% |
| Old versions of dimensions | The oldest expire while the node is above 95% and they hold over an eighth |
| Loads | Their threads follow the rows' limit and the view's width |
| Anything else | The query that grows by 512 MiB while the node is past the limit fails |

## Options that lost

| Option | Why |
|---|---|
| Count each structure's bytes | Most of the excess was in no structure: three allocators and tracebacks held it |
| The proportional set size of each process | Reading it visits every mapped page, and each reader maps all rows. Only the small helper processes are measured that way |
| A standing quarter for queries, taken from the rows | By estimate, the full-size node would keep 4 GiB of rows, and the fair mix reads 6 to 7. Not built |
| Rows shrink to a quarter of any limit | With 24M rows under 750 MB, the processes alone fill the limit. A large aggregation took 2.4 s of CPU instead of 1.4, and the median lookup 0.09 s instead of 0.02, in one noisy run each. Rows in use now keep 512 MiB |
| Only reservations for DuckDB | `operator_memory_limit` bounds pinned blocks. A grouping that had reserved 192 MiB took 780, and failed |

Changing DuckDB's limit needs `memory_limit` in `allowed_configs`. The first layer of the lock-down therefore no longer refuses that one setting. No `SET` of a client reaches DuckDB.

## Measurements

Two shards of 8M rows with 6.4M uniform customers, four readers each, and a limit of 1,536 MiB. Sixty sessions send the fair mix for 40 s, and their last queries then finish. All processes share five cores of a busy machine.
One run each, so differences in speed under a third mean nothing.

| | Answers | 53000; 53200 | Node: loaded; peak; idle, MiB | Gateway: peak; idle | Slowest |
|---|---|---|---|---|---|
| Before | 2,138 | 18; 2 | 1,106; 3,787; 3,526 | 2,070; 1,809 | 19 s |
| Allocators, classes of work and the budget, without DuckDB's limit | 1,521 | 0; 1 | 949; 1,897; 1,125 | 1,216; 483 | 37 s |
| With DuckDB's limit, beside a test run | 1,103 | 0; 0 | 927; 1,605; 1,102 | 1,289; 479 | 73 s |
| The same, alone | 2,393 | 0; 0 | 935; 1,660; 1,127 | 1,262; 493 | 57 s |

An earlier run with twice the rows and 2,048 MiB, before DuckDB's allocator was purged, reached 3,838 MiB and kept 2,949. That is how the third allocator was found.

## Costs and limits

- The heaviest queries of a full node run one at a time and spill, so they take three times as long.
- **The peak is still 8% above this small limit.** One large query can always run, DuckDB gets at least 256 MiB and exceeds its own limit, and no query fails for less than 512 MiB of growth.
  Those amounts are fixed. At 17 GB the margin of 5% is 850 MB, and rows can shrink. That is an inference: nothing was run at full size.
- The keys, their index and the dimensions cannot shrink. Neither can a query node's last 10 s of versions, or the results of clients that have stopped reading.
