# LEAK-3: one call that built huge values ended a reader

**Found by:** an earlier review. It was a known issue with an expected failure.

**Cause:** DuckDB computes a call for a whole vector, and neither counts that memory nor checks for an interrupt. The pool killed the reader, with all of its sessions, at 4 GiB past the limit.

**Fix:** `RLIMIT_DATA`, under which DuckDB fails the query with an ordinary error. The reader keeps it 1 GiB above what the node has left, which stops a single huge value.
Once the node is past its limit and a query has grown by 512 MiB, the reader lowers it to 8 MiB above its size for 50 ms at a time. It holds the GIL meanwhile, so no Python code sees a failed allocation.
If the growth goes on, the query whose thread has had the most page faults is canceled.

| Option | Outcome |
|---|---|
| A fixed limit | It counts mappings: a new DuckDB process has 1,094 MiB of them and uses 22. Thread stacks add 8 MiB each |
| Only a limit relative to the current size | Six failures in turn each left about 290 MiB more mapped, and the process grew to 1,300 MiB. jemalloc keeps its mappings |
| Hooks in DuckDB's jemalloc | Not built. They need native callbacks, and miss `printf`, which uses malloc |
| Cancel the last query that started before the growth | In at least one of the first three runs of the test, that was another session's. Page faults now come first |

**Cost:** another query of the same reader that makes a large native allocation in those 50 ms also fails with 53200. The node passes its limit for a moment. Mappings that jemalloc has kept can be filled again without meeting the limit, so the pool's kill remains as the last resort.

**Test:** `test_concatenation_beyond_the_memory_limit_is_refused`. It now runs a real gateway, since the limit is for a whole process. Its vectors have 6 GB instead of 0.6, and another session's query must succeed meanwhile.
