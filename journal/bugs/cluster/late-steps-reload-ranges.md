# STALL-14: late steps and late failures reloaded ranges (open in part)

**Found by:** the independent reviewer, and reproduced by the independent tester of stalls.

| Trigger | Cause | State |
|---|---|---|
| A resumed worker forwards a step that was abandoned | Any step superseded the running one, and an unknown base was loaded in full | Fixed. A replica refuses an attempt below its last, and a base before the manifest of its last synchronization |
| A worker becomes slow in a version's third step | The version was abandoned, and replicas cannot roll back that far | Fixed. The reload [counts in the cost of a retry](noisy-workers-restart-a-step.md) |
| A worker dies in a version's third step | The same, but the attempt cannot go on | Open |

A synchronization resets the fence, since attempts and sequences go back after a restore.

For the open case I considered the limit on concurrent loads, as the reviewer proposed. The version needs every range, so that would only add the loads' times.
Keeping the replaced rows instead would make a worker's memory grow with a transaction. A [split transaction](backlog-delays-other-sources.md) avoids the case
where it applies, because each of its parts is committed.

**Figures:** `late_failure_reloads_ranges.py` read 23 MB, against the tester's 182 MB. I ran neither script on the old code, and
`stale_forwarded_step_reloads_peers.py` not at all.

**Tests:** `test_step_that_arrives_after_its_retry_is_refused`, `test_attempts_may_go_back_after_a_synchronization`,
`test_earlier_steps_and_a_reload_count_in_the_cost_of_a_retry`. `test_failure_late_in_a_large_version_needs_no_load` is expected to fail.
