# A Valkey view publishes the writes of a primary on a partition's minority side

Found by the independent tester of stores.

**Trigger.** Capture, the primary and one of three Sentinels lose the replica and the other two Sentinels, as when a zone is cut off.
Clients on that side go on writing. The majority then promotes the replica. Crossfeed has its default settings, and Sentinel has a `down-after-milliseconds` of 2,000. The script imitates the
partition: it pauses the replica, closes its link and kills two Sentinels, and later reverses the sides.

**Effect.** Capture detects the case, and reports "may have been replaced". The view advances all the same, about once a second,
and its status alternates between `stale`, `lagging` and `fresh`. The failover then removes every row that was served meanwhile.

**Figures.** 25 writes in 25 s. The view grew from 1 to 26 rows, and had 1 of them after the failover.

**Promise.** B5, B2 and K9. The manual says that if only isolated Sentinels answer and a replica is missing, "that replica may have been promoted, and the views are `stale`".

**Cause,** read from the code. `SingleServer._check_replicas` runs only in `fetch_head`, and `CaptureSession` starts that probe only after it has
stored a session's first checkpoint. The isolated Sentinel marks the replica `s_down`, so `ReplicaGate` bypasses it at once. Nothing is awaited, so
`read_log` does not probe either. Each reconnection therefore stores one checkpoint with all new writes, and only then fails.
Run every check of the server before a session's first checkpoint, and let no isolated Sentinel's `s_down` bypass a replica.

**Fix.** Both: a session runs the checks of a probe before its first checkpoint, and `s_down` bypasses a replica only if an answering Sentinel is not isolated.

**Test.** `test_no_session_publishes_a_write_on_the_minority_side`.
