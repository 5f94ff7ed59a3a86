# A blocked coordinator kept reporting `fresh` to Prometheus

**Found by:** the independent tester of disks and commands, who filled the pipe of the standard error.

**Symptom:** After 32 s without a version, `/metrics` and `/status.json` had a lag of 0.8 s.

**Cause:** The HTTP threads serve the last sample, and only `/` and `/health/fresh` tested its age.

**Fix:** All four answer 503 after 10 s, so `CrossfeedNoActiveCoordinator` fires. A full pipe still blocks a node: the alternative is to drop log lines.

**Test:** `test_old_sample_is_not_served`
