# A partitioned worker had all of its peers quarantined

**Found by:** a developer, with `partition-from-workers:worker`, while testing the fix of [LIMIT-6](worker-on-a-slow-link.md).

**Symptom:** No version was committed during the whole fault of 15 s. The lag was 20.7 s against a limit of 10.

**Cause:** Both ends report a lost connection, and the first report of each attempt won. The partitioned worker's reports quarantined both peers, and theirs then
quarantined it. With every worker quarantined, all are used again.

**Fix:** The coordinator remembers failed links for 10 s, and quarantines the end that has more of them. That ends the quarantine of each peer which has no other failed link.

**Rejected:** Ending the quarantines of all its peers. Two partitioned workers would release each other for ever.

**Cost:** The decision waits for one probe, so that the other ranges' reports arrive. A healthy worker that has lost two partitioned ones can stay quarantined.

**Test:** `test_worker_with_the_most_failed_links_is_quarantined`
