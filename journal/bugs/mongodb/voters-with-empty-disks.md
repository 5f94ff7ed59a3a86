# ROW-10 again: a late member was elected by voters with empty disks

The independent tester of the connectors restarted two of three members without their data. The late third became primary with the same
configuration version, and capture trusted its known process id.

Without a captured change as proof, a former secondary now counts only if most members answer and none is a new process. Trusting only the same
primary would turn every election into a repair. Cost: a repair if a member's restart coincides with an election, and nothing has been captured
since the backfill. Test: `test_election_by_a_new_process_without_a_captured_change_is_a_gap`.
