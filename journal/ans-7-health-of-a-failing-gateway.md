# ANS-7: /health/fresh ignored a gateway that failed every query

**Found:** By the independent cluster tester, who cut a gateway off from etcd, and one of two from the object store.

**Cause:** A gateway reported its views without its failing confirmations, and the monitor skipped a gateway without a
version if another had one.

**Fix:** A gateway whose last read of etcd failed reports its views as stale. A view is `loading` until every connected
gateway serves it.

**Cost and limits:** `/health/fresh` also fails while a restarted gateway loads, as its queries do.

**Test:** `test_one_gateway_that_fails_queries_is_a_problem`
