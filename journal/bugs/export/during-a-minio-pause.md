# The export lagged for as long as one MinIO node was paused

**Found by:** the reviewer who ran the fault matrix.

**Symptom:** Under `pause:minio:90`, the checker measured 83 s and 103 s for the export, against 60 s. The views lagged 20 s and 40 s.

| Cause | Evidence | Fix |
|---|---|---|
| The checker's Delta Lake client knew one MinIO node. A node waits for all drives on a read, and marks a peer offline only when a write to it times out | Its reads timed out for 63 s and 84 s, and in the first case the table had advanced meanwhile. Without Crossfeed, two nodes that took writes answered new reads after 3 s. The third took none, and answered no read of an object in a pause of 80 s | The client uses the next node after a failed read. The limit, its timeouts and the checks are the same, and reads must now be monotonic across nodes |
| The exporter waited after a failure for at least as long as the attempt had taken | In the run with 103 s, a write timed out 33 s into the pause, and the next attempt ended at 93 s | That rule no longer applies to a failure of the object store. The delay starts at 1 s and doubles up to 30 s |
| Each commit first reads its absent `N.json`, which takes five attempts. Every 404 doubled the wait for the next endpoint, so the paused one could cost 11 s | Commits followed each other after 16 s instead of 5 s | The delay before a hedge doubles only with the attempts that are still pending |

With all three, one run at 40,000 changes/s gave 40.6 s for the views and 49.4 s for the export.

**Review:** The independent tester of these fixes called the new client weaker, because it also left a node on which only the table was unreadable.
It now leaves a node only if an object that the pipeline never accesses is unreadable there too.
A second reviewer noted that Crossfeed's own load could still stall a node unnoticed, so leaving a node is a violation outside a fault of MinIO.
A third still found it weaker. **So the client is that of afdb2f6 again, with one endpoint, and the system was fixed instead:** an exporter probes every endpoint
of its table, and sends a large write to one whose read hangs. With four MinIO nodes, one paused at second 0, and a reader on an idle one for 35 s:

| Sent to the reader's node before the pause | From second 5 | First successful read |
|---|---|---|
| Nothing, or reads | Nothing, 300 kB or 1 MB | None |
| One byte | 100 or 200 kB | None |
| One byte | 300 kB or 1 MB | 9 s |
| The exporter's probe | The exporter's probe | 12 s, in three runs |

**Wrong guess:** that the paused node held a lock on `_last_checkpoint`. That is only the first object that the client reads.

**Cost:** Two small requests for each exporter, table and endpoint every 5 s, if there are several endpoints. An export that always fails on the store after a long rewrite repeats it after at most 30 s. After three 404 replies, a slow endpoint has less time to contradict them.

**Tests:** `test_endpoint_whose_reads_hang_gets_a_large_write`, `test_wait_for_the_store_does_not_lengthen_the_retry_delay`,
`test_failed_attempts_do_not_lengthen_the_wait_for_a_silent_endpoint`
