# One writer process and many readers

> Superseded in part by [stalls and overload](stalls-and-overload.md).

## Problem

One interpreter applied versions and answered all queries. With 300 analysts of the dashboards mix on 40M orders, the median
query took 39 to 46 s and the p99 lag was 41 to 43 s, while the gateway used 2.3 of 32 cores. Applying gives up the
interpreter lock thousands of times a version, and waited behind every query each time.
[Prototypes](serving-prototypes.md) had shown that forked processes scale, and that free-threaded Python lacks DuckDB.

## Options

Only the chosen ones were built. The others lost by the arithmetic given.

| Question | Chosen | Others |
|---|---|---|
| Where rows live | Extents of one sparse memory file, mapped once by each process | Files on disk: an evicted page is read again unchecked. A memory file for each chunk: 500M rows have 13,000 chunks, each a descriptor and a mapping in every reader. `/dev/shm` is 64 MB in a container |
| How a reader gets a version | The writer's own objects, pickled once and sent to all. Segments and arrays are sent once, and keep their identity | A descriptor format in shared memory: a second model of the store, which every new index would have to extend. With objects, the scans did not change at all |
| When memory is reused | A reader reports the replicas that it has freed. Until then, or until it has ended, the writer keeps the originals | Pinned slots in shared memory need a store-load fence, and miss an array that outlives its version in a cache |
| Reads never go back | The writer raises a shared counter, and then sends. A reader waits until it has that update | Sending first lets one reader answer from a version that the next does not know of. Asking the writer puts it in every query's path |
| Admission | Each reader writes its running and first waiting queries to its row of shared memory, and all apply one rule to the union | A broker: two messages a query, in the process that must never wait. A shared lock: a paused reader would stop all |
| Who accepts | The writer, which passes the socket to the reader with the fewest | `SO_REUSEPORT` hashes, so 8 connections use 5 of 8 readers on average. It also cannot count sessions, route a cancel request, or start a reader |
| Starting a reader | Forked on demand from a process that has loaded the kernels and run `initdb` | A new interpreter takes 3.1 s for imports, 1.3 s for kernels and 1.7 s for `initdb`. A fork needs only DuckDB (0.5 s) and PostgreSQL (0.3 s) |
| The private PostgreSQL | One for each reader, at about 30 MB | One for all needs the declaration protocol across processes, and its crash would fail every session |
| A loading gateway | It binds its port, and listens once its views are loaded | 57P03 at login moves only libpq to the next host, and passes a TCP readiness probe |

**Readers map the heap read-only, but their arrays claim to be writable.** Numba compiles a read-only array as another
type, which would double every kernel. A stray write ends that reader.

**Indexes are built by the writer.** A block index takes 4 bytes a row, so one for each reader would exceed the rows. A reader
calls a function on the writer's original, and the changed object is sent to all. Reading an evicted column works the same way.

**Overload.** A fixed queue timeout is either too short for a dashboard's burst, or makes every answer that slow under
lasting overload. So it is 10 s, and 1 s once the queue has not been empty for 10 s, as in controlled-delay queues.

**A scan's threads.** Each reader has a pool of `threads`, so 16 busy readers would run 256. A scan now takes
`2 * threads / (running queries + 1)`.

## Measurements

The command of the problem above, three runs on an idle 32-core machine, with readers and before any rollup (5d392995):

| | One process | Readers |
|---|---|---|
| Query p50, s | 39 to 46 | 0.25, 0.26, 0.12 |
| Query p99, s | | 6.7, 7.2, 2.75 |
| Lag p99, s | 41 to 43 | 11, 13, 7. The median is 0.8 |
| The gateway's cores | 2.3 | 9.5 to 12.4, or 520 to 640 ms a query |

The target of 1 s for both is missed. The first fan-out took 4.9 to 5.3 s and the second 0.4 to 1.0, so the tail is in the first 20 s.

| Suspect | Finding |
|---|---|
| A kernel is compiled late | One was: the checksum, in the writer, at the first checkpoint, which only views of 20M rows have. Compiling holds the interpreter lock, and each of a version's handovers then waits 5 ms. It is now compiled at start, and the writer's switch interval is 0.5 ms. **Not yet measured again** |
| Cold readers | Each of 32 gets only 37 of the run's queries. On 1.5M rows, successive batches of 37 took 1.3, 0.8 and 0.6 CPU-s after the first. So planning is not the 520 ms, but every reader also evaluates its own tables |
| Page faults in each reader | 0.15 CPU-s for each GB that it first reads. `MADV_POPULATE_READ` is no faster |
| Small pages | A sum over shared memory takes 86 ms a GB, against 49 in huge pages, which this kernel does not give to shared memory. `MADV_COLLAPSE` on aligned extents is untried |

For the other figures, the machine's load average was 70 to 180 on 32 cores throughout, so each figure is one run, CPU times are inflated, and
throughput could not be measured. `python -m benchmarks.gateway_load` is for a quiet machine. The changes were not measured apart.

`crossfeed benchmark --orders 5000000 --shipments 1500000 --duration 40 --analysts 300 --mix dashboards` with `gateway.threads = 8`.
The sources reached only 17,000 changes/s, and the gateway got 2.6 cores, so this is an overload.

| | One process | Writer and 8 readers |
|---|---|---|
| Lag | 67 s after 72 s, and rising. The run was stopped | p99 5.0 to 5.5 s, maximum 7.1 s |
| Queries | | Median 1.3 s, p99 8.0 s. 13% were refused, most after 1.0 s |

A second run, on generated layers at a load average of 184, left the writer 0.1 cores and a lag of 8 to 21 s. So readers
no longer delay the writer, but other processes on its cores do.

`benchmarks.gateway_load --rows 10000000 --cores 16`, while the load average rose from 66 to 191 and the readers got 4 cores. Its lag includes a poll of 0.5 s:

| Offered a second | Answered | Refused | Query p99, s | Refusal p99, s | Lag p99, s |
|---|---|---|---|---|---|
| 100 | 99 | 0 | 0.51 | | 1.5 |
| 400 | 164 | 43 | 3.9 | 1.8 | 6.1 |
| 4,000, of which the clients sent 243 | 136 | 107 | 4.0 | 1.4 | 4.6 |

So a lag under 2 s during overload is not shown. If a quiet machine repeats this, try a higher niceness for threads that scan, and
find how much of it is the status query's wait for its reader's interpreter lock.

| CPU for a version of 12,500 updates, 4M rows | Before | After |
|---|---|---|
| Applying | 22 ms | 35 ms. By a profile, about 4 are the shared heap's small pages, and 2 the search for equal columns |
| Encoding it once; releasing the old one | | 3.2 ms; 1.4 ms |
| Decoding it in each reader | | 2.1 ms |

A reader that has answered queries has about 70 MB of its own, and its PostgreSQL 30 MB.

## Mistakes

- Each server numbered its tables itself, and tools use an OID from one connection on another. Changing the OID in the
  transaction that creates the table fails with `relation deleted while still in use`. The analyzer took that for a lost server
  and restarted it without end. The change now follows the commit.
- The first plan was to free an object in readers when the writer's own died. But a reader with an old version may still need
  an evicted column's file, so the writer must keep the original for as long as any replica.
- A confirmation was a closure over the writer's state. It must now be data, since it is applied to the reader's snapshot.

## What remains

- Each reader decodes every version of every view, also while idle. With hundreds of changing views, that should be deferred
  to the first query that reads the view.
- Plans, results and evaluated tables are cached in each reader, so each warms up by itself.
- A session cannot move. Busy sessions that happen to share a reader share its interpreter lock.
- In a cluster, each transaction still asks the writer for a confirmation. Concurrent ones share one read of etcd.
- The writer's `ClientRouter` knows each session's key and reader, which is what `pg_stat_activity` and `pg_cancel_backend` need.
