"""An in-memory table with hash indexes, whose operations cost what they touch."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes, Mask, compare_arrays, get_arrays, get_validity, normalize_key
from crossfeed.columnar.column_store import create_column_store
from crossfeed.columnar.hash_index import HashIndex
from crossfeed.columnar.hashing import Hashes, hash_columns, is_hash_exact

NO_LIMIT = 1 << 40
ANY_STATE = np.arange(256) > 0
NO_SLOTS = np.empty(0, np.int64)


def _hash_complete_keys(keys: Sequence[pa.Array]) -> tuple[Hashes, Indexes | None]:
    """Return the hashes of the keys that have no NULL, and their row numbers unless that is all of them."""
    hashes = hash_columns(keys)
    if not any(key.null_count for key in keys):
        return hashes, None
    rows = np.flatnonzero(np.logical_and.reduce([get_validity(key) for key in keys]))
    return hashes[rows], rows


class IndexedTable:
    """Immutable rows in reusable slots. Each slot has a state byte, which is 0 if the slot is free.

    The caller gives the other states their meaning, and selects rows by state when it probes. A key that
    has a NULL is never indexed and never matches.
    """

    def __init__(self, schema: pa.Schema) -> None:
        self.schema = schema
        self.states = np.zeros(0, np.uint8)
        self._columns = {field.name: create_column_store(field.type) for field in schema}
        self._indexes: dict[tuple[str, ...], HashIndex] = {}
        self._slot_count = 0
        self._free_slots = np.empty(0, np.int64)
        self._free_count = 0
        self._resize(1)

    def create_index(self, key_names: tuple[str, ...]) -> HashIndex:
        """Return the index on `key_names`, building it if it does not exist."""
        if key_names not in self._indexes:
            index = self._indexes[key_names] = HashIndex()
            index.resize(len(self.states))
            slots = np.flatnonzero(self.states)
            index.add(*self._hash_slots(self.read_columns(key_names, slots), slots))
        return self._indexes[key_names]

    def drop_index(self, key_names: tuple[str, ...]) -> None:
        self._indexes.pop(key_names, None)

    def insert(self, rows: pa.Table, state: int) -> Indexes:
        """Store `rows`, and return their slots."""
        if rows.num_rows == 0:
            return NO_SLOTS
        slots = self._allocate_slots(rows.num_rows)
        self.states[slots] = state
        arrays = dict(zip(self._columns, get_arrays(rows, list(self._columns)), strict=True))
        for name, column in self._columns.items():
            column.write(slots, arrays[name])
        for key_names, index in self._indexes.items():
            index.add(*self._hash_slots([arrays[name] for name in key_names], slots))
        return slots

    def remove(self, slots: Indexes) -> None:
        """Free the distinct, occupied `slots`."""
        if len(slots) == 0:
            return
        for key_names, index in self._indexes.items():
            index.remove(*self._hash_slots(self.read_columns(key_names, slots), slots))
        for column in self._columns.values():
            column.release(slots)
        self.states[slots] = 0
        end = self._free_count + len(slots)
        if end > len(self._free_slots):
            self._free_slots.resize(end * 5 // 4, refcheck=False)
        self._free_slots[self._free_count : end] = slots
        self._free_count = end

    def read_column(self, name: str, slots: Indexes) -> pa.Array:
        """Return the values in `slots`, with NULL for slot -1."""
        return self._columns[name].read(slots)

    def read_columns(self, names: Sequence[str], slots: Indexes) -> list[pa.Array]:
        return [self.read_column(name, slots) for name in names]

    def read_rows(self, names: Sequence[str], slots: Indexes) -> pa.Table:
        return pa.table(self.read_columns(names, slots), names=list(names))

    def probe(
        self, key_names: tuple[str, ...], keys: Sequence[pa.Array], accepted_states: NDArray[np.bool_]
    ) -> tuple[Indexes, Indexes]:
        """Return `(rows, slots)`: each row number in `keys`, paired with each accepted slot of that key."""
        rows, slots = self.find_candidates(key_names, keys, accepted_states, NO_LIMIT)
        is_match = self.verify_candidates(key_names, keys, rows, slots)
        return (rows, slots) if is_match.all() else (rows[is_match], slots[is_match])

    def find_candidates(
        self,
        key_names: tuple[str, ...],
        keys: Sequence[pa.Array],
        accepted_states: NDArray[np.bool_],
        limit: int,
    ) -> tuple[Indexes, Indexes]:
        """Like `probe`, but by hash alone, and with at most `limit` slots for each key."""
        hashes, hashed_rows = _hash_complete_keys(keys)
        rows, slots = self.create_index(key_names).probe(hashes, self.states, accepted_states, limit)
        return (rows if hashed_rows is None else hashed_rows[rows]), slots

    def verify_candidates(
        self, key_names: tuple[str, ...], keys: Sequence[pa.Array], rows: Indexes, slots: Indexes
    ) -> Mask:
        """Return which results of `find_candidates` are not hash collisions."""
        is_match = np.ones(len(rows), np.bool_)
        if len(rows) and not is_hash_exact([key.type for key in keys]):
            for name, key in zip(key_names, keys, strict=True):
                stored = normalize_key(self.read_column(name, slots))
                is_match &= compare_arrays(normalize_key(key).take(rows), stored)
        return is_match

    @staticmethod
    def _hash_slots(keys: Sequence[pa.Array], slots: Indexes) -> tuple[Hashes, Indexes]:
        hashes, rows = _hash_complete_keys(keys)
        return hashes, slots if rows is None else slots[rows]

    def _allocate_slots(self, count: int) -> Indexes:
        reused_count = min(count, self._free_count)
        self._free_count -= reused_count
        reused = self._free_slots[self._free_count : self._free_count + reused_count]
        start, self._slot_count = self._slot_count, self._slot_count + count - reused_count
        if self._slot_count >= len(self.states):
            self._resize(self._slot_count * 5 // 4 + 1)
        return np.concatenate([reused, np.arange(start, self._slot_count)])

    def _resize(self, capacity: int) -> None:
        if capacity >= 1 << 31:
            raise MemoryError("a worker holds more than 1.7 billion rows of one table; add workers")
        self.states.resize(capacity, refcheck=False)
        for column in self._columns.values():
            column.resize(capacity)
        for index in self._indexes.values():
            index.resize(capacity)
