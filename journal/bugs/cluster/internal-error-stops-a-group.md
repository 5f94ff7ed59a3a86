# STALL-6: an unexpected exception in a worker stopped its whole group

**Found by:** the independent reviewer, with one row that needs a string of 3 GB in a worker with a memory limit.

**Cause:** Every exception that is not Crossfeed's became a transient failure. The step was retried ten times a second, each time after a full load,
and once the correction was 500 segments later no step included it.

| Option | Outcome |
|---|---|
| Treat every such exception as a `DataError` | Not built. One failed allocation on a busy host would consolidate the next step, which makes it larger |
| A new kind of failure, which the coordinator counts | Not built. It needs a message and a state, and the replica already knows that it has failed |
| **A replica reports a `DataError` if it fails again within two attempts** | Chosen. The load in between has excluded a damaged cache |

The error names the views of the operator that raised, so the existing path isolates them, and the others go on. Retries of any transient failure
now [back off](noisy-workers-restart-a-step.md).

**Figures:** With `internal_error_stops_group.py`, the other view advanced before and after the correction, and both views ended `fresh`. The reviewer had counted 103 failed steps
in 80 s, with the other view `stale` throughout. I did not repeat that run on the old code.

**Cost:** The replica is loaded again after each of the three attempts before the isolation. A host that is short of memory twice in a row stops the
views of the operator that noticed it, until their rebuild succeeds.

**Test:** `test_internal_error_that_repeats_names_the_views_of_its_operator`
