# The position of a view that was edited to another Delta table decreased

> Superseded in part by [A Delta view's generation differed from its export's](generation-after-a-rename-or-an-upgrade.md).

Replaces [delta-edit-lowers-the-position.md](delta-edit-lowers-the-position.md)

**Problem:** The position of a view with one Delta table is the bare version. After an edit from a table at version 3 to one at version 2, `(generation, position)` went from `(1, 3)` to `(1, 2)`.

| Option | Result |
|---|---|
| Always write `name=version` | A prototype passed, but programs read the position as an integer |
| Start a new log | Repairs every other view of the source |
| Raise the generation in the view's cursors | Gap detection, donors and lookups all compare those with the log's |
| Add an offset only where a generation is reported | Chosen |

Each build has, for each Delta source, its table names and that offset. The offset rises when the names differ from those of the view's previous build. It is assigned in the catalog, whose order is also the order of publication,
and the catalog keeps the last one of each view name after a drop. Raising it only when the version would fall was rejected: versions of different tables are not comparable in either direction, and the rule would depend on the moment of publication.

The offset is added in `crossfeed.positions`, the status and the export's commits. Two places needed more:

- `wait_for` compares the served generation with that of the log's head. With the offset, a version of the old log would have satisfied a wait for a new one. It subtracts the offset.
- An export can pass to a view of another name, whose offset starts at 0. So the table's state continues its own offsets by the same rule.

**Cost:** No query and no repair. The catalog keeps the table names of each view that has ever read a Delta source. Views of one source can report different generations.

**Tests:** `tests/system/rebuild/test_edited_delta_tables.py`
