# A post-image gave a `JSON` column an old field order in a late log

> Superseded by [A post-image has a moved field twice, which gave a column its old value](post-image-has-a-moved-field-twice.md).

Replaces [post-image-field-order.md](post-image-field-order.md)

A pipeline update logs a moved field like an assigned one, and the server builds the post-image with that field at its old index. Capture already read such documents
at the position. But in a log older than the snapshot history it kept the post-image, and queued the key in memory. Versions had the wrong text until the queue was read, and for
good after a reconnection or beyond a million keys.

Such an update now counts as undetermined, as if there were no post-image. `current_reads` confirms the document, and a session that loses the keys reports a table gap.
That deleted the queue, its retry timer and a flag in each event.

A post-image is still used if the update cannot have moved a field: it only removes fields, truncates arrays or assigns array elements. `disambiguatedPaths` tells an
index from a field that is named `1`. Those updates had been read again too, and no longer are.

| Other option | Why not |
|---|---|
| Store the queue in the resume token | The versions until the read stay wrong |
| Accept a post-image that equals the current document | The order can have changed and changed back, and the read is not ordered with the log until the log passes it |
| A second stream with `showRawUpdateDescription`, which tells a move from an assignment | The option is internal, and that stream is as late as the first |

**Cost:** With the log over `minSnapshotHistoryWindowInSeconds` late, a `$set` inside a `JSON` column now holds its collection's views although post-images are enabled. After
an outage they resume once the log is within that window. A log that stays later needs a larger window. Within the window, the document crosses the network once instead of twice.

**Tests:** `test_json_column_has_the_field_order_of_a_pipeline_update`, `test_field_order_of_a_late_post_image_is_right_after_a_reconnection`, and the `$push` case of
`test_log_behind_the_snapshot_history_recovers`, whose `$set` case now expects the read.
