# ROW-23: a lookup through `mongos` found nothing after `dropDatabase`

The independent tester of MongoDB held the log, dropped the database, and got a version without its documents. A router answers a read of
a missing database with an empty cursor, whatever the read's time.

Every snapshot read through a router now names the collection's UUID, so the router refuses instead. That covers lookups, pages, key bounds
and the reads of `JSON` columns, and costs no request. The view waits until the log reaches the drop.
Test: `test_lookup_before_a_dropped_database_is_not_empty`.
