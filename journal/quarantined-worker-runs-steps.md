# An unreachable worker kept running steps beside two slow ones

**Found by:** the independent tester of takeovers.

**Symptom:** Two of three workers had a slow route to the object store, and the third accepted no connection from them. No version was published for the 70 s of that cut.

**Cause:** While the new primary was slow to catch up, any ready replica ran the range, including the quarantined worker's. After the fix of
[LIMIT-6](limit-6-worker-on-a-slow-link.md), the demoted workers' reports did not even start the quarantine.

**Fix:** The report of a worker that was chosen in spite of its demotion counts. A quarantined worker is passed over while a healthy one catches up.

**Still open:** Passing it over for demoted workers too was undone, since it worsened LIMIT-6. With that, the same three faults cost 39 s in one run,
and the whole 70 s in five. No step began during a quarantine, so the slow standbys
probably need that long to read the manifests that they have missed. After the
[later fixes](partitioned-worker-quarantines-its-peers.md) one run cost 69.5 s, of which 45 s passed between the right quarantine and the first step's timeout.
Each manifest names only its parent, so each missed version costs a round trip, there 1.5 s. Concurrent reads would need ancestors in the stored format, which was not
attempted for a case of three faults. `test_standby_needs_fewer_round_trips_than_it_has_missed_versions` is expected to fail.

**Tests:** `test_demoted_worker_cannot_have_its_peer_quarantined`, `test_demoted_worker_does_not_run_while_its_standby_catches_up`
