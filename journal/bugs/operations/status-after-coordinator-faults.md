# ANS-9: the status was wrong after a restart or pause of the coordinator

**Found:** By the independent tester of operations, on the status page.

**Cause:** The last served version and the node list were only in memory. The page fell back to the committed version,
and a standby linked to any stored URL. After a pause, reconnections counted as losses, and old totals began the rates'
window.

**Fix:** A coordinator continues the served versions and the coordinator of the stored status. For 10 s after a stall it
keeps no totals and lists no events, and then matches nodes by name. A standby does not link to its own URL.

**Cost and limits:** A node that restarts within those 10 s is not listed.

**Test:** tests/monitoring/test_coordinator_faults.py, `test_new_coordinator_continues_the_last_served_version`
