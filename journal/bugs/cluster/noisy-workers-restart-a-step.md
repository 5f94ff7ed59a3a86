# STALL-1: noisy hosts restarted a large step for as long as the noise lasted

**Found by:** the [run at full size](../../decisions/testing/full-size-run-of-release-0-4.md), where one version was abandoned four times in 56 s. The independent tester of
stalls reproduced it on one machine, and the independent reviewer found that a step which is merely large quarantines its worker.

**Cause:** Any demotion abandoned the running version, however far it was and however mild the slowness, and the retry had the same size. The other
rule, for a worker that is busy four times as long as the median, did not know whether the worker computed.

## Options

| Option | Outcome |
|---|---|
| Longer timeouts, or a limit on the retries | Not built. A stopped worker would be left later, and the fault would return with a larger step |
| Predict the rest of the step from its input's size | Not built. One changed row can cost seconds |
| Abandon once the lost time exceeds the cost of a retry, where lost is all time in which no worker computes | Built first. At full size 79% of a step is waiting, so a mildly noisy worker would still have been blamed for a slow bucket. The simulation's case with a wait of 7 s is from that thought |
| **The same, but a worker is blamed for no more than its probes' delay explains** | Chosen |

## Fix

`steps/retry_policy.py` has the decisions, without a clock or a socket.

- While a step is late, the coordinator samples each range's busy time and CPU time. A standby shares its worker with another range, so only the time
  beyond a doubling counts. The attempt ends once that exceeds the work that a retry repeats, earlier steps and a reload included.
- Each abandonment doubles that threshold. Each failure halves a backlog's share, and doubles the delay before the retry, up to 0.8 s.
- A worker is demoted only if its probes lose over half of the time, and probes run only if the step loses more than it works. A late probe
  reports its wall time less the process's CPU time.
- A stalled worker is demoted, and no longer quarantined, so nothing is loaded.

## Figures

Five cores of a shared machine, whose hypervisor took 0 to 22% of the time. One run each.

| Script | Before | With this change alone |
|---|---|---|
| `noisy_workers_restart_step.py` | 119 s, 17 retries | 32, 60 and 53 s, 1 retry in all. Unit tests shared the cores during the last two |
| `skewed_step_quarantine.py` | 24.0 and 21.3 s, two quarantines | 7.3 and 9.5 s, none |
| `late_failure_reloads_ranges.py` | 182 MB read, by the tester's figures | 23 MB |

[Split transactions](backlog-delays-other-sources.md) then changed the first script's update.

`crossfeed fault-test` with three workers, 8,000 changes/s and faults of 14 s passed with all of these changes. The maximum lag was 4.0 s without a fault, and for the worker:

| `kill` | `pause` | `partition` | `partition-from-minio` | `slow` | `slow-link` | `delayed-link` | `slow-disk` |
|---|---|---|---|---|---|---|---|
| 3.0 s | 7.5 s | 6.3 s | 2.7 s | 6.0 s | 3.9 s | 5.4 s | 2.7 s |

Two tests of `test_cluster_faults.py` failed before their first fault while three clusters shared the five cores, with a coordinator that could not write to MinIO in time. Alone, both passed.

**Cost:** A worker that loses 40 to 55% of its time keeps its ranges. A worker that stalls without falling silent, late in a step of 20 s, is left only after
about 20 s more. One whose CPU is slow without showing stolen time looks like one with more work, and is never left. A late step costs one message for
each range and second.

**Tests:** `test_retry_policy.py` simulates 256 workers with rotating noise, lasting faults, and lost and overtaken samples.
`test_step_that_progresses_stays_on_a_demoted_worker`, `test_worker_that_computes_for_much_longer_than_the_others_finishes_its_step`. I raised two guessed bounds
of the new simulation after its first run, from 50 and 90 s to 60 and 100 s, since a retry runs at half speed.
