"""Cancellation of inserted rows by the later deletes of their keys, over a history read newest first."""

import itertools
from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Mask, get_arrays
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.columnar.indexed_table import ANY_STATE, IndexedTable
from crossfeed.model.deltas import get_key_names


@numba.njit(cache=True, nogil=True)
def _cancel_pairs(
    key_ids: np.ndarray, is_delete: np.ndarray, pending: np.ndarray, is_kept: np.ndarray
) -> None:
    """`pending` has, for each key, the row of its uncancelled delete or -1."""
    for row in range(len(key_ids)):
        key = key_ids[row]
        if is_delete[row]:
            pending[key] = row
        elif pending[key] >= 0:
            is_kept[row] = is_kept[pending[key]] = False
            pending[key] = -1


def _select_rows(tables: Sequence[pa.Table], is_kept: Mask) -> pa.Table:
    table = pa.concat_tables(tables).combine_chunks()
    return table if is_kept.all() else table.take(np.flatnonzero(is_kept))


class DeletedKeys:
    """The deleted keys that have not met their inserted row yet."""

    def __init__(self) -> None:
        self._indexed: IndexedTable | None = None
        self._latest: pa.Table | None = None  # A history of one batch needs no index.

    def cancel_rows(self, batch: Sequence[tuple[bool, pa.Table]]) -> pa.Table | None:
        """Return the inserted rows of `batch` that nothing deletes, or None if it inserts nothing.

        `batch` continues the history. Each table has deleted keys if its flag is true, and otherwise rows.
        """
        key_names = tuple(get_key_names(batch[0][1].schema))
        inserted, deleted = ([table for flag, table in batch if flag == kind] for kind in (False, True))
        is_delete = np.repeat([flag for flag, _ in batch], [table.num_rows for _, table in batch])
        is_kept = np.ones(len(is_delete), np.bool_)
        self._index_latest()
        has_pairs = any(newer[0] and not older[0] for newer, older in itertools.pairwise(batch))
        if has_pairs or (inserted and self._indexed):
            keys = get_arrays(pa.concat_tables(table.select(key_names) for _, table in batch), key_names)
        if has_pairs:
            key_ids, key_count = assign_group_ids_by_hash(keys)
            _cancel_pairs(key_ids, is_delete, np.full(key_count, -1), is_kept)
        if inserted and self._indexed:
            candidates = np.flatnonzero(is_kept & ~is_delete)
            keys = [key.take(candidates) for key in keys] if deleted else keys
            rows, slots = self._indexed.probe(key_names, keys, ANY_STATE)
            self._indexed.remove(slots)
            is_kept[candidates[rows]] = False
        if deleted:
            self._latest = _select_rows(deleted, is_kept[is_delete])
        return _select_rows(inserted, is_kept[~is_delete]) if inserted else None

    def read_remaining(self) -> pa.Table | None:
        if self._indexed is None:
            return self._latest
        self._index_latest()
        return self._indexed.read_rows(self._indexed.schema.names, np.flatnonzero(self._indexed.states))

    def _index_latest(self) -> None:
        if self._latest:
            self._indexed = self._indexed or IndexedTable(self._latest.schema)
            self._indexed.insert(self._latest, 1)
        self._latest = None
