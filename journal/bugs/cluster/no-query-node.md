# ANS-8: a new coordinator without query nodes left the views fresh

**Found:** By the independent failover tester.

**Cause:** It wrote nothing to the serving directory until a first node had connected.

**Fix:** If a directory exists, it goes on after 5 s, and records the problem at once.

**Cost and limits:** A pipeline that no longer uses query nodes keeps that directory current.

**Test:** `test_new_coordinator_reports_that_no_query_node_is_running`
