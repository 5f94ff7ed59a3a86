# Adding a view hid the restore of a MongoDB shard

The second tester of the connector fixes added a view that reads another column, and then restored a shard. The view kept 14 rows for 4.

The event counts of ROW-35 hold only for one pipeline, and were discarded unchecked when it changed. The resume token now has each count's
pipeline, compressed, and keeps earlier pipelines' counts until they leave the window. Counting all events of the collections instead
fails: those that the old pipeline dropped would make up for lost ones.

Cost: the token of a sharded source grows by its compressed pipeline, and for 5 minutes of changes by each earlier one.
Test: `test_restore_of_a_shard_is_a_gap_after_the_captured_columns_have_changed`.
