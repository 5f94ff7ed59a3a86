# ANS-7: /health/fresh ignored a gateway that failed every query

**Found:** By the independent cluster tester, who cut a gateway off from etcd, and one of two from the object store.

**Cause:** A gateway reported its views without its failing confirmations, and the monitor skipped a gateway without a
version if another had one.

**Fix:** A gateway whose last read of etcd failed reports its views as stale. A view is `loading` until every connected
gateway serves it.

**Cost and limits:** `/health/fresh` also fails while a restarted gateway loads, as its queries do.

**Test:** `test_one_gateway_that_fails_queries_is_a_problem`

**Two more cases:** Both were leads of the testers. A gateway that reached the coordinator but no query node of a shard stayed `fresh`,
since only the coordinator's view of the nodes counted. It now marks its views stale once no node of a shard has renewed a lease for the 10 s
that a query waits. A gateway whose PostgreSQL was paused stayed `fresh` too, and now reports the state of that process. A probe query was
rejected, because it would block a thread and could restart a server that is being stopped. So a single paused backend is not noticed.
Tests: `test_view_is_stale_while_no_listed_node_of_a_shard_replies`, `test_status_follows_changes_an_outage_and_a_stop`.

**A server that cannot restart:** The independent tester of queries removed its programs and killed it. Every query failed, and `/health/fresh`
succeeded. A failed start is now reported, and the gateway retries every 5 s, so the report also begins and ends without a query.
Test: `test_server_that_cannot_restart_has_a_problem_until_it_can`.
