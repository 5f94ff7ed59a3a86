"""A table with hash indexes, whose operations cost what they touch."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import reduce
from itertools import accumulate, pairwise, starmap

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes, Mask, get_array, get_validity
from crossfeed.columnar.column_store import ColumnStore, create_column_store
from crossfeed.columnar.hash_index import HashIndex
from crossfeed.columnar.hashing import Hashes, hash_columns
from crossfeed.columnar.record_store import RecordStore
from crossfeed.columnar.zone_map import ZoneMap

NO_LIMIT = 1 << 40
ANY_STATE = np.arange(256) > 0
NO_SLOTS = np.empty(0, np.int64)

_MAX_REMOVED_SHARE = 1 / 8
_INDEX_BATCH_SIZE = 2_000_000  # Bounds the memory for a new index of existing rows.
_WRITE_BATCH_SIZE = 16_384  # Keeps the encoded fields in the CPU's cache.


@numba.njit(cache=True, nogil=True)
def _keep_matches(rows: np.ndarray, slots: np.ndarray, is_match: np.ndarray) -> int:
    """Move the pairs that match to the front, and return their number."""
    count = 0
    for index in range(len(rows)):
        rows[count], slots[count] = rows[index], slots[index]
        count += is_match[index]
    return count


@numba.njit(cache=True, nogil=True)
def _map_states(states: np.ndarray, slots: np.ndarray, new_states: np.ndarray, freed: np.ndarray) -> int:
    count = 0
    for slot in slots:
        state = states[slot]
        states[slot], freed[count] = new_states[state], slot
        count += (state != 0) & (new_states[state] == 0)
    return count


def _hash_complete_keys(keys: Sequence[pa.Array]) -> tuple[Hashes, Indexes | None]:
    """Return the hashes of the keys that have no NULL, and their row numbers unless that is all of them."""
    hashes = hash_columns(keys)
    if not (masks := [get_validity(key) for key in keys if key.null_count]):
        return hashes, None
    [rows] = reduce(np.logical_and, masks).nonzero()
    return hashes[rows], rows


class IndexedTable:
    """Immutable rows in reusable slots. Each slot has a state byte, which is 0 if the slot is free.

    The caller gives the other states their meaning, and selects rows by state when it probes. A key that
    has a NULL is never indexed and never matches. A slot whose state has been 0 must be removed, because the
    indexes may have dropped it. An insert that finds the disk full has no effect. Any method may raise
    `CacheCorruptionError`, after which the table must be discarded.

    Removed slots are collected until the indexes are purged of them, and then reused in ascending order. So
    writes sweep through the records, and dirty one page for many rows.

    Attributes:
        zone_maps: By column name. Inserts maintain those that the caller has added to the empty table.
    """

    def __init__(self, schema: pa.Schema) -> None:
        self.schema = schema
        self.states = np.zeros(1, np.uint8)  # The last slot stays free, so that slot -1 has state 0.
        self.zone_maps: dict[str, ZoneMap] = {}
        self._records = RecordStore()
        self._columns = {field.name: create_column_store(field.type, self._records) for field in schema}
        self._indexes: dict[tuple[str, ...], HashIndex] = {}
        self._read_plans: dict[tuple[str, ...], tuple[Indexes, list[tuple[ColumnStore, slice]]]] = {}
        self._slot_count = 0
        self._removed_count = 0
        self._purged_slots = self._free_slots = np.empty(0, np.int32)

    def create_index(self, key_names: tuple[str, ...]) -> HashIndex:
        """Return the index on `key_names`, building it if it does not exist."""
        if key_names not in self._indexes:
            index = HashIndex()
            for start in range(0, len(self.states), _INDEX_BATCH_SIZE):
                slots = start + np.flatnonzero(self.states[start : start + _INDEX_BATCH_SIZE])
                self._add_to_index(index, self.read_columns(key_names, slots), slots)
            self._indexes[key_names] = index
        return self._indexes[key_names]

    def insert(self, rows: pa.Table, state: int) -> Indexes:
        """Store `rows`, and return their slots. May replace `states` by a longer array."""
        return self.insert_arrays(self.select_arrays(rows), state) if rows.num_rows else NO_SLOTS

    def select_arrays(self, rows: pa.Table) -> dict[str, pa.Array]:
        return {name: get_array(rows, name) for name in self._columns}

    def insert_arrays(self, arrays: dict[str, pa.Array], state: int) -> Indexes:
        """Like `insert`, for the result of `select_arrays` on one row or more."""
        self._collect_garbage()
        try:
            return self._store_arrays(arrays, state)
        except Exception:
            for column in self._columns.values():
                column.cancel_insert()
            raise

    def _store_arrays(self, arrays: dict[str, pa.Array], state: int) -> Indexes:
        slots = self._find_free_slots(len(next(iter(arrays.values()))))
        for name, zone_map in self.zone_maps.items():
            zone_map.add_values(slots, arrays[name], len(self.states))
        for start in range(0, len(slots), _WRITE_BATCH_SIZE):
            batch = list(arrays.values())
            if len(slots) > _WRITE_BATCH_SIZE:
                batch = [array.slice(start, _WRITE_BATCH_SIZE) for array in batch]
            self._write_records(batch, slots[start : start + _WRITE_BATCH_SIZE])
        # Only now are the slots taken, so that retries on a full disk do not use up more and more.
        self._slot_count = max(self._slot_count, int(slots[-1]) + 1)
        self._free_slots = self._free_slots[len(slots) :]
        try:
            self.states[slots] = state
            for key_names, index in self._indexes.items():
                self._add_to_index(index, [arrays[name] for name in key_names], slots)
        except Exception:
            self.states[slots] = 0
            self._removed_count += len(slots)
            raise
        return slots

    def remove(self, slots: Indexes) -> None:
        """Free the distinct, occupied `slots`."""
        if len(slots) == 0:
            return
        for column in self._columns.values():
            column.release(slots)
        self.states[slots] = 0
        self._removed_count += len(slots)

    def map_states(self, slots: Indexes, new_states: NDArray[np.uint8]) -> None:
        """Replace each state of `slots` by `new_states[state]`, and remove those that become 0."""
        if len(slots):
            freed = np.empty(len(slots), np.int64)
            self.remove(freed[: _map_states(self.states, slots, new_states, freed)])

    def estimate_row_size(self, names: Iterable[str] | None = None) -> int:
        """Return the mean decoded bytes of the columns `names` of a row, or of all columns."""
        columns = [self._columns[name] for name in (self._columns if names is None else names)]
        heap_size, row_count = (
            sum(column.heap_size for column in columns),
            self._slot_count - len(self._free_slots),
        )
        return 8 * sum(len(column.fields) for column in columns) + heap_size // max(row_count, 1)

    def read_column(self, name: str, slots: Indexes) -> pa.Array:
        """Return the values in `slots`, with NULL for slot -1."""
        return self._decode_column(name, slots)

    def read_columns(self, names: Sequence[str], slots: Indexes) -> list[pa.Array]:
        """Like `read_column` for each of `names`, but visits each record once."""
        if len(names) <= 1:
            return [self._decode_column(name, slots) for name in names]
        return [decode() for decode in self.read_records(names, slots)]

    def read_records(self, names: Sequence[str], slots: Indexes) -> list[Callable[[], pa.Array]]:
        """Visit each record once, and return a function for each of `names` that decodes it at any time."""
        if (plan := self._read_plans.get(key := tuple(names))) is None:
            columns = [self._columns[name] for name in names]
            bounds = pairwise(accumulate((len(column.fields) for column in columns), initial=0))
            fields = np.concatenate([column.fields for column in columns])
            plan = self._read_plans[key] = fields, list(zip(columns, starmap(slice, bounds), strict=True))
        words = self._records.read(plan[0], slots)
        return [column.prepare_decode(words[rows], slots) for column, rows in plan[1]]

    def read_rows(self, names: Sequence[str], slots: Indexes) -> pa.Table:
        return pa.Table.from_arrays(self.read_columns(names, slots), names=list(names))

    def probe(
        self, key_names: tuple[str, ...], keys: Sequence[pa.Array], accepted_states: NDArray[np.bool_]
    ) -> tuple[Indexes, Indexes]:
        """Return `(rows, slots)`: each row number in `keys`, in order, with each accepted slot of its key."""
        rows, slots = self.find_candidates(key_names, keys, accepted_states, NO_LIMIT)
        count = _keep_matches(rows, slots, self.verify_candidates(key_names, keys, rows, slots))
        return rows[:count], slots[:count]

    def iterate_matches(
        self,
        key_names: tuple[str, ...],
        keys: Sequence[pa.Array],
        accepted_states: NDArray[np.bool_],
        max_pair_count: int,
    ) -> Iterator[tuple[Indexes, Indexes]]:
        """Yield the result of `probe` in one or more batches. One key's rows may be in several."""
        hashes, hashed_rows = _hash_complete_keys(keys)
        index = self.create_index(key_names)
        for rows, slots in index.iterate_matches(
            hashes, self.states, accepted_states, NO_LIMIT, max_pair_count
        ):
            rows = rows if hashed_rows is None else hashed_rows[rows]
            count = _keep_matches(rows, slots, self.verify_candidates(key_names, keys, rows, slots))
            yield rows[:count], slots[:count]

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
        if len(rows) == 0:
            return np.empty(0, np.bool_)
        is_match = self._columns[key_names[0]].match_keys(keys[0], rows, slots)
        for index in range(1, len(keys)):
            is_match &= self._columns[key_names[index]].match_keys(keys[index], rows, slots)
        return is_match

    def _decode_column(self, name: str, slots: Indexes) -> pa.Array:
        column = self._columns[name]
        return column.decode(self._records.read(column.fields, slots), slots)

    def _write_records(self, arrays: Sequence[pa.Array], slots: Indexes) -> None:
        columns = self._columns.values()
        self._read_plans.clear()  # Encoding may add fields.
        parts = [column.encode(array) for column, array in zip(columns, arrays, strict=True)]
        fields = np.concatenate([column.fields for column in columns])
        words = np.concatenate(parts, out=np.empty((len(fields), len(slots)), np.int64))
        self._records.write(fields, slots, words)

    def _add_to_index(self, index: HashIndex, keys: Sequence[pa.Array], slots: Indexes) -> None:
        hashes, rows = _hash_complete_keys(keys)
        if len(hashes):
            index.add(hashes, slots if rows is None else slots[rows], self.states)

    def _collect_garbage(self) -> None:
        for column in self._columns.values():
            column.collect_garbage(self.states)
        if self._removed_count > self._slot_count * _MAX_REMOVED_SHARE and len(self._purged_slots) == 0:
            is_removed = self.states[: self._slot_count] == 0
            is_removed[self._free_slots] = False
            self._purged_slots, self._removed_count = np.flatnonzero(is_removed).astype(np.int32), 0
            for index in self._indexes.values():
                index.request_purge()
        for index in self._indexes.values():
            index.advance_merges(self.states)
        if len(self._purged_slots) and not any(index.is_purging for index in self._indexes.values()):
            self._free_slots = np.concatenate([self._free_slots, self._purged_slots])
            self._purged_slots = np.empty(0, np.int32)

    def _find_free_slots(self, count: int) -> Indexes:
        reused = self._free_slots[:count]
        start, end = self._slot_count, self._slot_count + count - len(reused)
        if end >= len(self.states):
            if (capacity := end * 5 // 4 + 1) >= 1 << 31:
                raise MemoryError("a worker holds more than 1.7 billion rows of one table; add workers")
            # A background merge may be reading the old array, so it cannot be resized in place.
            states = np.zeros(capacity, np.uint8)
            states[:start] = self.states[:start]
            self.states = states
        return np.concatenate([reused, np.arange(start, end)])
