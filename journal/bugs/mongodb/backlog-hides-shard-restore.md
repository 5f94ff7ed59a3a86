# A backlog hid the restore of a MongoDB shard

The second tester of the connector fixes stopped the pipeline for 295 s, and restored a shard just after capture had caught up. The view kept 15 rows for 5.

The event window of ROW-35 made one segment of a whole reply, and removed it once its first event was 300 s old, with its recent events. A reply is
now divided into segments of at most 10 s, and a segment stays while any of its events can be in the window. That also bounds the
interval that a session's start reads again, to 310 s. Test: `test_window_has_the_events_of_the_last_5_minutes_however_replies_divide_them`.
