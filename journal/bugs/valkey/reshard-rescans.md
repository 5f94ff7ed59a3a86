# STOP-21: resharding restarted a scan for each slot

The independent tester of the stores resharded a cluster with replicas. Such a primary logs `CLUSTER SETSLOT`, and capture took every
`CLUSTER` command for one that may change any key. That command changes none, and any deletes that follow are logged, so it is ignored.
Test: `test_slot_assignments_in_the_stream_start_no_scan`.
