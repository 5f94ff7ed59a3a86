# A late log's delay counted twice for a partitioned table

The independent tester of the PostgreSQL fixes delayed the stream by 65 s, and a commit took 130 s. The catalog was not read
while the log was silent, and the fix of ROW-34 took that for a pause, after which it waits for the log's head.

A shard with partitions or children now reads the catalog each second while its log is idle. Cost: that query.
Test: `test_silent_stream_is_no_pause_in_the_observation_of_partitions`.
