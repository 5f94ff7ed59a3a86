# A mirror whose lookups outran the history was widened only by chance

**Found by:** the test suite, in which `test_mirror_is_widened_by_a_repair` timed out once.

**Symptom:** The lookup failed every 3 s, and no repair began. Six further runs passed after 29 to 62 s.

**Cause:** MongoDB refuses a position before capture reports that the history has passed it. The coordinator judged a failure at once, by the
older report, so most failures did not count toward the three that start the repair.

**Fix:** After a failed lookup that is not postponed, the coordinator waits 2 s for a newer report. Ten runs then took 27 to 36 s.

**Test:** That one. The race has no deterministic test.
