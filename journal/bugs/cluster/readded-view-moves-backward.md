# ROW-15 and ROW-26: no lower bound on positions survived the removal of a view

The independent tester of operations removed and added a view while another view of its table was stale. The new build
copied that view's mirror, was exact at its old position, and was published there: 1,000,001 rows became 1. Only a
predecessor of the same name bounded a first version, and its record was gone. The same tester found that `drop --view`
deleted the capture record of a released shard, so the generation returned to 1 and the export waited for good.

- A maintainer of an unpublished build reads the stored checkpoints of all shards when it starts, and publishes only at or
  after them. No earlier version of any view can be beyond those, so no tombstone for each view name is needed, and a rename or an
  edit that drops and later restores a source is covered too. The captures' reports would not do, because one can be older than a cursor.
- `drop --view` keeps the capture record, and abandons its log, so the next one has a higher generation.
- A view that `drop --view` reloads gets no donors (`Catalog.reloaded_views`), as the manual says.

Cost: a new view first catches up with its logs, and a reloaded view reads its tables although another view mirrors them.
Tests: `tests/system/rebuild/test_position_bounds.py`.
