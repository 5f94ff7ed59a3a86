# A post-image can have another field order than its document (open)

The developer found it with the tester's `fuzz_update_operators.py`, at the seed 9105 with `prefilter`. A pipeline update moved a field to the end of an embedded document.
The `JSON` column had the right names and values, in the old order.

It repeats without Crossfeed on MongoDB 8.3.7: the event's `fullDocument` has the old order, and `find` the new one. Without post-images, capture reads the document and is right.

| Option | Why not |
|---|---|
| Read the document after such an update | Its `updateDescription` is that of an ordinary `$set` of the field |
| Never use post-images | They are the only exact source of a nested update's value once the log is older than the server's history, and the manual promises that |
| Sort the fields of every `JSON` value | It changes the text of nearly every stored value, and no longer gives the document's order either |

Test: `test_json_column_has_the_field_order_of_a_pipeline_update`, whose case with post-images is an expected failure.
