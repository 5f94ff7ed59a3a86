# MEMORY-5: abandoned resumptions filled the connections

**Found by:** the independent tester of limits. With 40 subscribers that reconnect after 5 s, 6 or 7 resumed, and about 150 sessions remained after all had closed.

**Cause:** a session that waited for the writer saw no cancellation. Each request had a load of its own, in an unbounded queue.

**Fix:** the wait ends on a cancellation or a disconnection, and cancels the request. The requests for one version that wait together share one load, which then advances to each of their targets.
In the script, all 40 now resume, and no session remains.

**Limit:** a load that has started runs to its end.

**Test:** `test_waiting_resumptions_share_a_load_and_canceled_ones_cause_none`.
