# Pipelined versions kept a new view from being published

**Found by:** `test_later_views_copy_one_mirror_or_read_a_snapshot`, on an overloaded machine. It looked like a plain timeout, but the log showed
that the view was published a second after the writes had stopped, 44 s after another view of the same reload.

**Symptom:** Under continuous writes, a view with copied mirrors stayed at "applying the changes made during the backfill".

**Cause:** A view is published only after a version without a pipelined successor, since the stop causes are those of the planned position.
Pipelining was suspended while a mirror set was loading. But a copied set is exact at once, at its origin's cursor, which can be before the
offsets that the first version must reach. From then on every version had a successor, if commits took longer than `version_interval_seconds`.

**Fix:** No successor is planned for a record in which a view could be published. A view that an error blocks does not stop pipelining.

**Test:** `test_new_view_is_published_while_every_commit_outlasts_the_version_interval`. Its first form passed without the fix: with capture's
default batches, a version soon found no new segment and so had no successor.
