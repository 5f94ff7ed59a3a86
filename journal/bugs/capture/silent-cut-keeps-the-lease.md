# A capture whose link to its source was cut silently kept its lease

**Found by:** an independent tester, as lags of 11 to 14.5 s against a target of 10. With an idle PostgreSQL, the developer measured 21 s.

**Cause:** A holder compares its route with its standby's only while it is behind, and it noted that only at the end of a batch. A log thread that
waited for a reply ended no batch, so the lease moved only after one or two timeouts of 10 s.

**Fix:** The thread that reports waits also marks a session as behind once it has reported nothing for 1.5 s beyond a batch's duration.

| Lag of a commit after the cut, three runs | Before | After |
|---|---|---|
| Continuous writes | 11.0 to 11.3 s | 5.7 to 6.2 s |
| Idle source | 21.3 to 21.6 s | 5.4 to 6.8 s |

**Rejected:** A shorter timeout, which would end sessions on a server that is only slow.

**Cost and limits:** A capture with a standby probes during a long batch. Like any move for slowness, this one waits for the holder's minimum tenure,
and needs new connections to be cut too. Otherwise the timeouts apply.

**Test:** `test_session_that_returns_no_batch_makes_its_lease_probe_the_route`
