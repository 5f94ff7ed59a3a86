# `verify --repair` waited without bound for an unreachable source

**Found by:** the independent tester of `verify`, as a lead. The cluster's developer reproduced it: with `--stall-timeout 1` it still waited after 180 s.

**Cause:** The timeout covered only a missing coordinator and an error of a whole table. A capture's other errors are in no record.

**Fix:** `verify` also reads the coordinator's status. It exits with 1 once a capture of the view has had an error, or no worker or compactor has run,
for the whole timeout. The request stays stored. A timeout on progress was rejected, since a large comparison stores nothing for minutes.

**Test:** `test_forced_repair_stops_waiting_for_an_unreachable_source`
