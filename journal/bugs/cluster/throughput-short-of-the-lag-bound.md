# LIMIT-14: very large work exceeds the lag of 60 s (open)

> Superseded in part by [STALL-2](backlog-delays-other-sources.md).

**Found by:** the review of the benchmarks against the promises. A transaction of 10M rows took 72 to 98 s, a restart at 500M rows 113 s, and a paused MinIO node
126 s. A long outage's backlog, and 300 analysts on a shard of 500M rows, also exceed the bound.

Two causes are structural, and have tests that are expected to fail:

| Cause | Test |
|---|---|
| A view has one chain of versions, and a version has whole transactions. So a small change waits for every step of another source's large one | `test_change_does_not_wait_for_all_steps_of_another_sources_transaction` |
| A change to a table that is no dimension rewrites every row that it joins, in the same chain | `test_change_that_fans_out_rewrites_no_view_row` |

The other cases are rates of hardware and of stock servers. Only a timed run shows them, so they have no test here, and their figures are in docs/benchmarks.md and
docs/scaling.md. No fix was attempted, since all of this is speed work. Every version is still exact, and the status shows the lag.
