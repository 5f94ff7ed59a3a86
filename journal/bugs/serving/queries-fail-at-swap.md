# STOP-13: queries failed at the swap of an edit

**Found:** By the independent cluster tester: 55000 for a second or so after each edit of a 400,000-row view, with etcd.

**Cause:** The old build was withdrawn unless the successor's last catch-up had been under 16 MB, and the last step of a
backfill is usually larger. Conversely, nothing withdrew it during one long load, so queries of all views then failed
with 57P03.

**Fix:** Queries wait for a published successor without an error for 20 s. After that the view alone is withdrawn, by
the follower's main loop.

**Cost and limits:** A transaction's snapshot covers all views, so queries of other views wait too. A gateway that needs
more than 20 s to catch up still fails that view's queries until it has.

**Test:** `test_queries_wait_for_a_published_successor_until_a_timeout`
