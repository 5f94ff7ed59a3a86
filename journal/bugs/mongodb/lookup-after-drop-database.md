# ROW-23: a lookup through `mongos` found nothing after `dropDatabase`

The independent tester of MongoDB held the log, dropped the database, and got a version without its documents. A router answers a read of
a missing database with an empty cursor, whatever the read's time.

Every snapshot read through a router now names the collection's UUID, so the router refuses instead. That covers lookups, pages, key bounds
and the reads of `JSON` columns, and costs no request. The view waits until the log reaches the drop.
Test: `test_lookup_before_a_dropped_database_is_not_empty`.

The tester of the connector fixes found a regression: `movePrimary` gives an unsharded collection a new UUID without an event, so lookups failed
forever. After a refused UUID the log now compares the current ones, and a difference is a gap.
Test: `test_lookup_in_a_collection_that_moved_with_its_database_starts_a_repair`.

The tester's script once failed in its setup, and that log was not kept. It then passed 10 of 10 runs under load. It failed that way in 6 of 6 runs with an empty
Numba cache on two overloaded cores, because the views were not fresh within its 120 s.
