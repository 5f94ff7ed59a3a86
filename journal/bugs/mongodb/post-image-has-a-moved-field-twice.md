# A post-image has a moved field twice, which gave a column its old value

Two faults followed from distrusting only the post-images that assign a field inside a `JSON` column.

- **A wrong value.** A pipeline update that changed an array element in a `JSON` column, and both moved and changed `dest.city`, left the old city in the view for good.
  The release had hidden that by reading every such document again, except in a late log.
- **A stop.** With a log older than the snapshot history, a plain `$set` inside a `JSON` column held its collection's views although post-images were on.

Two earlier entries said that the server updates a moved field in place. That was wrong, and came from looking at events through a driver's dictionary. The server's source
(`generatePostImage`, `DiffApplier::applyDiffToObject`) applies the oplog's difference without `mustCheckExistenceForInsertOperations`. If a document's difference has only
inserts, it appends them to the whole pre-image. So the field is there twice: the old value at the old index, and the new value at the new one. A path expression selects the first. A Python
dictionary keeps the first index and the last value. Any other difference moves the field correctly.

So the post-image does determine the document, and needs no read:

- Inside a `JSON` value, the last of two equal names gives the value and the index.
- Outside, a duplicate is an assigned field. The event now has its assignments too, which take precedence over the post-image.

Both rules also hold if a later server removes the duplicate.

| Other option | Why not |
|---|---|
| Read again after every post-image | Stops the views in a late log |
| Remove duplicates in the server's pipeline | It has no recursion, and a `JSON` value has any depth |
| Apply the rule only to post-images | A document that is stored with duplicate names would get two texts |

**Cost:** Converting a `JSON` value of 6 fields takes 20 to 29 µs instead of 16 to 26 µs (nine alternating runs on a loaded machine). A document that is stored with duplicate names, which MongoDB does not support, can get another field order than before.
An update of a dotted name that equals a column's path no longer uses the post-image, because its assignments are ambiguous.

**Tests:** `test_moved_field_has_its_new_value_although_the_post_image_has_the_old_one_too`, `test_post_images_give_exact_rows_without_a_read_after_random_moves`, and
`test_log_behind_the_snapshot_history_recovers`, whose `$set` case again expects no read.
