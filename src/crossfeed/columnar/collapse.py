"""Reduction of a sequence of changes to one net change per primary key."""

from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.model.changes import Changes, Operation

_DELETE, _MOVE = int(Operation.DELETE), int(Operation.MOVE)


@numba.njit(cache=True, nogil=True)
def _trace_writes(
    operations: np.ndarray, key_ids: np.ndarray, unchanged: np.ndarray, key_count: int, is_filtered: bool
) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """Replay changes symbolically. `key_ids` has each row's key, followed by each row's old key if any.

    Returns, per key: an index into `key_ids` at which it occurs (-1 if no change touches it), whether it
    ends deleted, the key whose stored row supplies its unchanged columns (-1 if only the source has them),
    and per column of `unchanged` the row that wrote it last (-1 for none).
    """
    occurrences = np.full(key_count, -1)
    is_deleted = np.zeros(key_count, np.bool_)
    origins = np.arange(key_count)
    writers = np.full((key_count, unchanged.shape[1]), -1)
    for row in range(len(operations)):
        key = key_ids[row]
        old_index = len(operations) + row if operations[row] == _MOVE else row
        old_key = key_ids[old_index]
        is_partial = False
        for column in range(unchanged.shape[1]):
            is_partial |= unchanged[row, column]
            writers[key, column] = writers[old_key, column] if unchanged[row, column] else row
        is_missing = is_partial and is_deleted[old_key]
        origins[key] = origins[old_key] if is_partial else key
        if is_filtered and (is_missing or (operations[row] == _MOVE and old_key == key)):
            origins[key], is_missing = -1, False
        occurrences[old_key], is_deleted[old_key] = old_index, True
        occurrences[key], is_deleted[key] = row, is_missing or operations[row] == _DELETE
    return occurrences, is_deleted, origins, writers


def collapse_changes(changes: Changes, primary_key: Sequence[str], is_filtered: bool = False) -> Changes:
    """Return the net effect of `changes`, with each key at most once.

    The result is not a sequence: every unchanged column refers to the table as it was before all of the
    changes. A `MOVE` remains only where those columns come from another key. It does not delete that
    key, which has a change of its own.

    A partial update of a deleted row is dropped. If `is_filtered`, the log may have omitted that row's
    values, so the update becomes a `MOVE` from its own key, which the caller must look up.
    """
    if len(changes) == 0:
        return changes
    keys = changes.rows.select(primary_key)
    if changes.old_keys is not None:
        keys = pa.concat_tables([keys, changes.old_keys.select(primary_key)])
    key_ids, key_count = assign_group_ids_by_hash(get_arrays(keys, primary_key))
    if key_count == len(changes) and changes.old_keys is None:
        return changes
    if not changes.unchanged and changes.old_keys is None:
        last_rows = np.zeros(key_count, np.int64)
        np.maximum.at(last_rows, key_ids, np.arange(len(changes)))
        # With the deletes last, the reader of the result can slice the upserts instead of copying them.
        return changes.take(last_rows.take(changes.operations.take(last_rows).argsort(kind="stable")))

    partial_names = list(changes.unchanged)
    unchanged = np.zeros((len(changes), len(partial_names)), np.bool_)
    for index, name in enumerate(partial_names):
        unchanged[:, index] = changes.unchanged[name]
    operations = np.array(changes.operations, np.uint8)
    occurrences, is_deleted, origins, writers = _trace_writes(
        operations, key_ids, unchanged, key_count, is_filtered
    )

    touched = np.flatnonzero(occurrences >= 0)
    is_deleted, writers = is_deleted[touched], writers[touched]
    last_rows = occurrences[touched] % len(changes)
    is_unchanged = (writers < 0) & ~is_deleted[:, None]
    columns = {name: keys.column(name).take(occurrences[touched]) for name in primary_key}
    for index, name in enumerate(partial_names):
        columns[name] = changes.rows.column(name).take(np.maximum(writers[:, index], 0))
    arrays = [
        columns[name] if name in columns else changes.rows.column(name).take(last_rows)
        for name in changes.rows.column_names
    ]
    is_omitted = origins[touched] < 0
    origins = np.where(is_omitted, touched, origins[touched])
    is_move = (is_unchanged.any(axis=1) & (origins != touched)) | (is_omitted & ~is_deleted)
    return Changes(
        pa.table(arrays, schema=changes.rows.schema),
        np.select([is_deleted, is_move], [_DELETE, _MOVE], int(Operation.UPSERT)).astype(np.uint8),
        {name: is_unchanged[:, index] for index, name in enumerate(partial_names)},
        keys.take(occurrences[origins]) if is_move.any() else None,
        changes.truncate,
    )
