"""Exact reads at a log position, from an earlier snapshot of the source and the changes that it lacks.

The table at the position is the snapshot with those changes applied in log order. That holds even if the
snapshot is no prefix of the log, as long as it shows a prefix of each row's changes, which row locks ensure.
Only later changes are applied and none is undone, so the log needs no before-images.
"""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, Mask, assign_group_ids, get_array, get_arrays, normalize_key
from crossfeed.model.changes import Changes, Operation
from crossfeed.model.errors import TransientError
from crossfeed.model.schema import TableSchema
from crossfeed.model.types import get_carried_type

FetchRows = Callable[[pa.Table], pa.Table]
"""Returns at least the snapshot's rows that have the given primary keys."""


def select_comparable_keys(table: TableSchema, keys: pa.Table) -> pa.Table:
    """Return `keys` without the columns in whose type two different texts can be equal values."""
    types = {column.name: column.type for column in table.columns}
    return keys.select([n for n in keys.column_names if types[n] in ("UUID", get_carried_type(types[n]))])


def find_key_indexes(rows: pa.Table, keys: pa.Table) -> Indexes:
    """Return for each of `rows` the index of an equal row of `keys`, in the columns of `keys`, or -1."""
    names = keys.column_names
    if not names or not keys.num_rows or not rows.num_rows:
        return np.full(rows.num_rows, -1 if names else 0)
    if len(names) == 1:  # Hashes only `keys`, which is the smaller side in most calls.
        values, value_set = (normalize_key(get_array(side, names[0])) for side in (rows, keys))
        return pc.index_in(values, value_set).fill_null(-1).to_numpy().astype(np.int64)
    group_ids, group_count = assign_group_ids(get_arrays(pa.concat_tables([keys, rows.select(names)]), names))
    indexes = np.full(group_count, -1)
    indexes[group_ids[: keys.num_rows]] = np.arange(keys.num_rows)
    return indexes[group_ids[keys.num_rows :]]


class Compensation:
    """`net_changes`, a result of `collapse_changes`, lead from a snapshot of `table` to a position."""

    def __init__(self, table: TableSchema, net_changes: Changes | None) -> None:
        empty = Changes.from_rows(table.arrow_schema.empty_table())
        self.changes = empty if net_changes is None else net_changes.select_columns(table.arrow_schema.names)
        self._table = table

    def remove_changed_rows(self, snapshot_rows: pa.Table) -> pa.Table:
        """Return those of `snapshot_rows` that are the same at the position."""
        indexes = find_key_indexes(self.changes.rows, snapshot_rows.select(self._table.key_names))
        is_kept = np.full(snapshot_rows.num_rows, not self.changes.truncate)
        is_kept[indexes[indexes >= 0]] = False
        return snapshot_rows.filter(is_kept)

    def find_written_rows(self, keys: pa.Table, fetch_rows: FetchRows) -> pa.Table:
        """Return the rows that were written after the snapshot, and have one of `keys` at the position."""
        partial_names = [name for name in keys.column_names if name in self.changes.unchanged]
        may_match = find_key_indexes(self.changes.rows, keys) >= 0
        for name in partial_names:
            may_match |= self.changes.unchanged[name]
        rows = self.complete_written_rows(may_match, fetch_rows)
        return rows.filter(find_key_indexes(rows, keys) >= 0) if partial_names else rows

    def complete_written_rows(self, is_selected: Mask, fetch_rows: FetchRows) -> pa.Table:
        """Return the rows that the selected `changes` write, with unchanged values from the snapshot."""
        written = self.changes.take(
            np.flatnonzero(is_selected & (self.changes.operations != Operation.DELETE))
        )
        rows, key_names = written.rows, self._table.key_names
        partial_indexes = np.flatnonzero(sum(written.unchanged.values()))
        if not len(partial_indexes):
            return rows
        keys = rows.select(key_names)
        if written.old_keys is not None:
            keys = pa.concat_tables([keys, written.old_keys.select(key_names)])
        is_move = written.operations[partial_indexes] == Operation.MOVE
        origin_keys = keys.take(partial_indexes + len(written) * is_move)
        origins = fetch_rows(origin_keys)
        origin_indexes = np.zeros(len(written), np.int64)
        origin_indexes[partial_indexes] = find_key_indexes(origin_keys, origins.select(key_names))
        if (origin_indexes < 0).any():
            raise TransientError(f"a snapshot of table {self._table.label} lacks a row that its log updates")
        for name, mask in written.unchanged.items():
            values = pc.if_else(mask, origins[name].take(origin_indexes), rows[name])
            rows = rows.set_column(rows.schema.get_field_index(name), name, values)
        return rows
