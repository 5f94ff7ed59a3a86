# STOP-30: a query's thread at low priority stalled the gateway

**Found:** In [test-reliability.md](../../decisions/testing/test-reliability.md), with a synthetic program: waits of 859 ms for the GIL at niceness 15, 259 ms at 10
and 104 ms at 5.

**Cause:** A long query's thread got niceness 15, and DuckDB's pool has Python's streams and functions at 10. Either
holds the GIL while it waits for a core.

**Fix:** The lowering of long queries is deleted, and DuckDB's pool has the scans' niceness of 5.

**Cost and limits:** On busy cores, short queries get a smaller share beside long ones. That was not measured. The test
of the lowering is replaced by its opposite.

**Test:** `test_long_query_gets_no_priority_at_which_it_would_hold_the_gil_for_long`
