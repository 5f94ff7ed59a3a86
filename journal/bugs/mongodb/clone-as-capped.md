# The documents of `cloneCollectionAsCapped` never reached a view

The independent tester of the connectors recreated a captured collection with that command. Its inserts are hidden from change streams, and capture
took every created collection for empty.

The creation of a capped collection is now a gap in its table. That alone was not enough: queries take no lock, and saw 24,000 of 200,000
documents right after the event. So a scan or comparison of a capped collection first sends `dataSize`, which waits for the clone's lock on 7.0 and 8.
Test: `test_collection_that_is_cloned_as_capped_is_a_gap_whose_scan_waits_for_the_clone`.
