# A dropped database stopped the check of a restarted MongoDB shard

The independent tester of the connector fixes found this regression of [ROW-35's fix](restore-of-one-shard.md). The database was dropped during an outage of
capture, and a shard restarted. Every session then failed with "Change stream invalidated", and no repair started.

A cursor turns that error into an event, but `explain` returns it. It counted as transient, and each retry scanned the same entries. It is now a log gap.
The drop of a captured collection is one anyway in a sharded cluster, so this adds a repair only if none of them existed.

Test: `test_restart_of_a_shard_after_an_unread_drop_of_the_database_is_a_gap`.
