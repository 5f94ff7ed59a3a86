# An unreachable worker kept running steps beside two slow ones

**Found by:** the independent tester of takeovers.

**Symptom:** Two of three workers had a slow route to the object store, and the third accepted no connection from them. No version was published for the 70 s of that cut.

**Cause:** While the new primary was slow to catch up, any ready replica ran the range, including the quarantined worker's. After the fix of
[LIMIT-6](worker-on-a-slow-link.md), the demoted workers' reports did not even start the quarantine.

**Fix:** The report of a worker that was chosen in spite of its demotion counts. A quarantined worker is passed over while a healthy one catches up.

**What failed:** Passing it over for demoted workers too was undone, since it worsened LIMIT-6, where the quarantined worker can be the healthy one.
The three faults then still cost 70 s. Debug logs showed four causes, one after another:

| Cause | Fix | Maximum lag afterwards |
|---|---|---|
| After each failed step the unreachable worker was ready first, and ran again, every 4.5 s | A replica that fails a step during its quarantine is passed over for any loaded one | The whole cut of 60 s, when passed over from the start |
| Each manifest named only its parent, so each missed version cost a round trip of 1.5 s | A node names 16 ancestors, which are read together. Older nodes are read one by one | Not run alone |
| The quarantine of 20 s ended before the standbys' step, which was abandoned for the unreachable worker | No step is abandoned for a worker in the 20 s after its quarantine | 43 and 72 s |
| A step on the two slow workers had the usual timeout of 5 s, which quarantined one of them | A worker that runs in spite of its demotion gets 30 s, unless a healthy standby is ready | 31 and 51 s, on a busy machine |

**Cost:** About 1.4 kB more in each manifest node. A demoted worker that hangs holds its range for 30 s, if its standbys are demoted too.

**Tests:** `test_demoted_worker_cannot_have_its_peer_quarantined`, `test_demoted_worker_does_not_run_while_its_standby_catches_up`,
`test_worker_that_fails_again_in_its_quarantine_yields_to_a_demoted_standby`, `test_standby_needs_fewer_round_trips_than_it_has_missed_versions`,
`test_fallback_worker_has_a_longer_timeout`, `test_standby_is_healthy_only_if_loaded_and_neither_demoted_nor_quarantined`
