# LIMIT-3: each view had its own query budget in the coordinator

The independent tester of MongoDB counted 99 queries in a second under a cap of 20. Each of 12 views refreshed its estimates through a
connector with a new rate limiter, and did so at every apply.

All connectors that a process creates for planning now share one limiter per shard. The refresh has a fifth of the cap, runs on a thread of its
own, and follows an apply only if one of the view's sources has changed. What remains: these budgets are beside capture's. Routing them
through capture would not work for a new source, whose capture starts after its views are planned.

Cost: planning many views of a capped source takes longer. Test: `test_catalogs_of_a_process_share_the_query_budget`.
The separate budgets have `test_capture_and_the_coordinator_share_the_query_budget`, which is expected to fail.

**Failed attempt: a fixed split.** Capture got four fifths of the cap, and planning and estimates shared the rest. That test then passed. But with a cap of 20, planning five PostgreSQL
views took 25 s instead of 7, in both of two runs, and capture lost a fifth of its rate for good. Nor would the cap hold: `apply`, `check` and the supervisor plan in
processes of their own, beside the coordinator's estimates. It was not kept.
