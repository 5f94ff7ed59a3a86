# A post-image can have another field order than its document (fixed within the server's history)

> Superseded in part by [A post-image gave a `JSON` column an old field order in a late log](post-image-field-order-in-a-late-log.md).

The developer found it with the tester's `fuzz_update_operators.py`, at the seed 9105 with `prefilter`. A pipeline update moved a field to the end of an embedded document.
The `JSON` column had the right names and values, in the old order.

It repeats without Crossfeed on MongoDB 8.3.7: the event's `fullDocument` has the old order, and `find` the new one. Without post-images, capture reads the document and is right.

The oplog has such a move as an insert of an existing field. The server moves the field in the document, but updates it in place when it builds the post-image.

Capture now reads every such document at the next position, as it does without post-images, and keeps the post-image only if that snapshot is gone.
Cost: these collections get the same batched reads as others, and a changed `JSON` value can cross the network twice.

In a log that is older than the server's history, the old order stayed for good. Capture now keeps up to a million such keys of a collection in memory, and reads 1,000 of them
at each checkpoint once snapshots exist again. Cost: those reads, and one failing query every 10 s until then.
Test: `test_field_order_of_a_late_post_image_is_corrected_once_snapshots_exist`.

Open: the versions until that read, and keys that a new session forgets.

| Option | Why not |
|---|---|
| Read only after a pipeline update | Its `updateDescription` is that of an ordinary `$set` of the field |
| Compare with the pre-image | It reveals a moved field only if its value has stayed |
| `showRawUpdateDescription` | Tried: it tells `i` from `u`. But it is internal, and removes `updateDescription` from the events of all collections |
| Never use post-images | They are the only source of a nested update's value in a late log, and the manual promises that |
| Sort the fields of every `JSON` value | It changes the text of nearly every stored value, and no longer gives the document's order either |

Test: `test_json_column_has_the_field_order_of_a_pipeline_update`, whose case without a snapshot is an expected failure.
