# LIMIT-6: a worker on a slow link cost 14 s

**Found by:** the reviewer who ran the fault matrix.

**Symptom:** `slow-link:worker` cost 14.1 s against a limit of 10, and 14.0 s when the run was repeated. Five such faults in a row, with each probe
logged, cost 15.5, 6.1, 4.0, 12.2 and 7.9 s. All runs had three workers, four views and 40,000 changes/s, on a machine with no idle core.

| Cause | Evidence | Fix |
|---|---|---|
| The slow worker had the median times, so it was the reference, and was never suspected | Three searches compared a healthy suspect's 0.07 to 0.09 s with its 0.82 to 0.98 s | The reference is chosen after the probes. Three suspects for each time cover a small cluster |
| Standbys do not follow during a slow chain of versions. So after the demotion they were not warm, and the demoted worker ran the retry, which nothing then abandoned | Inferred from three retries that took 10 s, until the link was repaired. The unit test shows that choice | A demoted worker is passed over for up to 5 s while a loaded primary catches up |
| The demoted worker lost its connection to a healthy peer, which was quarantined for that, with its standbys | With the first two fixes, eight faults cost 2.4 to 6.5 s, and once 12.3 s, after such a report | A demoted worker's report names no peer |
| A pipelined version began just after the demotion, on its parent's workers, and counted as a deliberate use of the slow one | With the first three fixes, `slow-disk:worker` cost 14.4 s, the only miss among the matrix's 93 faults | Only a worker that was demoted before its chain of versions began is exempt |
| If both holders of a range were demoted, the old primary stayed first, and the second fix passed over the other | The independent tester of takeovers cut one worker off from the store just after the other had recovered: 11 to 20 s | The worker that was demoted last is chosen last. That takes 6.0 to 6.3 s, or 10.1 s if the other is still slow |
| A report that preceded the demotion quarantined the healthy peer for 20 s | The run of the bug list, repeated, cost 20.0 s. By then a quarantined worker was passed over even for a demoted one, which made it worse | A demotion ends the others' quarantines, and only a worker with neither mark displaces another |
| Even a quarantine of 1.4 s released the healthy peer's copies. Without a standby the next steps stayed on the slow worker, and the largest view then needed a full load | Ten faults cost 2.4 to 8.4 s, and once 17.7 s. A stall of the machine's disk explains 4 s of that | A worker that reports a peer is first probed beside it, and is demoted instead if it is the slower one. Demanding the usual factor of 4 failed on a machine with a load average of 150: 1.22 s against 0.49 s, and a lag of 14.3 s |
| A step that began on a demoted worker, for lack of a ready standby, stayed there when one became ready | The code | It is abandoned once a worker with neither mark has synchronized the range. That worker is then ready unless a version was committed, so attempts cannot alternate without progress |

**Cost:** A search probes up to seven workers instead of three. The quarantine of a peer that is really unreachable begins one probe later, which is 0.4 s.

**Tests:** `test_worker_is_demoted_only_if_others_are_much_faster`, `test_demoted_worker_does_not_run_while_its_standby_catches_up`,
`test_demoted_worker_cannot_have_its_peer_quarantined`, `test_successor_leaves_a_worker_that_was_demoted_during_its_parent`,
`test_worker_that_was_demoted_last_is_chosen_last`, `test_slow_worker_is_demoted_before_its_report_can_quarantine_a_peer`,
`test_step_leaves_a_fallback_worker_once_a_healthy_standby_has_caught_up`
