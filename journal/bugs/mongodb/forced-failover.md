# ROW-10: a forced failover to a late member raised no gap

The independent failover tester found 101 rows for 2. With no captured change since the backfill, any known process
was trusted. The resume token now has the replica set's configuration version, and a known process counts only in that
version. Cost: an ordinary reconfiguration can cause a repair at the next resumption, if the oplog has no captured
change. Not covered: shards behind `mongos`, which reports no version.
Test: `test_forced_reconfiguration_without_a_captured_change_is_a_gap`.

The tester of the connector fixes found that an ordinary reconfiguration made a later election repair a quiet source: the version was read only when the
session opened. It is now read before each reply of the stream, as the process ids are. Test: `test_reconfiguration_that_the_stream_survives_is_no_gap`.
A primary that restarts and loses the election still causes a repair of a source with no captured change, since it may have voted with an empty disk.
