"""A late-bound dimension, as arrays that a scan indexes with a fact row's slot.

A *slot* is the dictionary code of a join key. Fact rows and dimension rows get theirs from one dictionary, so
they match exactly if their slots are equal, whichever came first. So an insert, a delete or an update of the
dimension changes one element of each array, however many fact rows refer to it.

The arrays are indexed by *entry*, plus 1 so that element 0 stands for NULL. A slot's first match is in the
entry with the slot's number. Further matches, as of a key that is in two shards, have entries after all
slots. A version's arrays are never changed: the writer replaces those in which an element differs.
"""

import threading
from collections.abc import Container, Sequence
from dataclasses import dataclass, replace

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, get_arrays, normalize_key
from crossfeed.model.deltas import get_data_name, get_key_names
from crossfeed.model.stored_view import Dimension
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.store.dictionary import Dictionary, grow_array
from crossfeed.serving.store.segments import Encoding
from crossfeed.serving.store.sharing import SharedObject
from crossfeed.serving.store.versioned_array import VersionedArray
from crossfeed.serving.store.words import NULL_WORD, Words

_MIN_GARBAGE_LENGTH = 64
_MIN_GARBAGE_BYTES = 1 << 20
_NO_ROW = -1
_MAX_DENSE_SLOTS_PER_KEY = 4


@dataclass(frozen=True, eq=False)
class FurtherMatches:
    """The ascending `slots` that have an n-th match, for one n > 1, and the entry of the first one's."""

    slots: Indexes
    first_entry: int


@dataclass(frozen=True, eq=False)
class DimensionVersion(SharedObject):
    """Unsigned arrays by entry.

    Attributes:
        has_row: 1 where the entry holds a row.
        codes: For each column, 1 plus the value's code in its encoding's dictionary, or 0 for NULL.
        slot_keys: The columns of each slot's join key.
    """

    has_row: np.ndarray
    codes: tuple[np.ndarray, ...]
    encodings: tuple[Encoding, ...]
    further_matches: tuple[FurtherMatches, ...]
    slot_keys: list[pa.Array]


class _CodedColumn:
    """The codes of one column, by row number."""

    def __init__(self, arrow_type: pa.DataType) -> None:
        self.dictionary = Dictionary([arrow_type])
        self.codes = np.empty(0, np.int64)
        self._max_length, self._max_bytes = _MIN_GARBAGE_LENGTH, _MIN_GARBAGE_BYTES

    def collect_garbage(self) -> bool:
        """Drop the unused values if the dictionary has doubled. Return whether codes have changed."""
        if (
            length := len(self.dictionary)
        ) <= self._max_length and self.dictionary.byte_count <= self._max_bytes:
            return False
        self.dictionary, self.codes = self.dictionary.retain_codes(self.codes)
        self._max_length = 2 * len(self.dictionary) + _MIN_GARBAGE_LENGTH
        self._max_bytes = 2 * self.dictionary.byte_count + _MIN_GARBAGE_BYTES
        return len(self.dictionary) < length


class DimensionTable:
    """For one thread at a time. A row's *number* is the code of its hidden key.

    The join columns in `unread_names` are stored as NULL, so that a new row changes no array for them.
    """

    def __init__(self, dimension: Dimension, unread_names: Container[str] = ()) -> None:
        columns = dimension.relation.columns
        arrow_types = [get_arrow_type(column.type) for column in columns]
        self._join_indexes = [[item.name for item in columns].index(n) for n in dimension.dimension_columns]
        self._unread_indexes = [index for index in self._join_indexes if columns[index].name in unread_names]
        self.slots = Dictionary([normalize_key(pa.nulls(0, arrow_types[i])).type for i in self._join_indexes])
        self._has_integer_key = [array.type for array in self.slots.arrays] == [pa.int64()]
        self._has_dense_slots = self._has_integer_key
        self._dense_slot_limit = 0
        self.row_count = 0
        self._row_numbers = Dictionary([pa.int64()] * dimension.relation.key_count)
        self._is_live = np.empty(0, np.bool_)
        self._row_slots = np.empty(0, np.int64)
        self._columns = [_CodedColumn(arrow_type) for arrow_type in arrow_types]
        self._first_rows = np.empty(0, np.int64)
        self._further_rows = np.empty(0, np.int64)
        self._changed_slots: list[Indexes] = []
        self._arrays: list[VersionedArray] = []
        self._growth_lock = threading.Lock()
        self._version: DimensionVersion | None = None

    def assign_slots(self, key_columns: Sequence[pa.Array]) -> Words:
        """Thread-safe."""
        keys = [normalize_key(column) for column in key_columns]
        if self._has_dense_slots:
            self._add_dense_slots(keys[0])
        slots = self.slots.encode_rows(keys)
        self._grow_rows()
        return slots

    def restore_slots(self, keys: Sequence[pa.Array]) -> None:
        """Give an empty table the `slot_keys` of a version."""
        self.slots.append_rows(keys)
        self._grow_rows()

    def _add_dense_slots(self, keys: pa.Array) -> None:
        """While the keys are dense integers, each is its own slot, so a segment stores the two once."""
        with self._growth_lock:
            start, end = len(self.slots), (pc.max(keys).as_py() or 0) + 1
            if start and self.slots.arrays[0][-1].as_py() != start - 1:
                self._has_dense_slots = False
            elif start < end <= self._dense_slot_limit:
                self.slots.encode_rows([pa.array(np.arange(start, end))])
            elif start < end <= start + _MAX_DENSE_SLOTS_PER_KEY * len(keys):
                new_count = pc.count_distinct(keys.filter(pc.greater_equal(keys, start))).as_py()
                if end <= start + _MAX_DENSE_SLOTS_PER_KEY * new_count:
                    self.slots.encode_rows([pa.array(np.arange(start, end))])

    def _grow_rows(self) -> None:
        with self._growth_lock:
            if len(self.slots) > len(self._first_rows):
                self._first_rows, self._version = grow_array(self._first_rows, len(self.slots), _NO_ROW), None

    def insert_rows(self, table: pa.Table) -> None:
        arrays = get_arrays(table, [get_data_name(index) for index in range(len(self._columns))])
        rows = self._row_numbers.encode_rows(get_arrays(table, get_key_names(table.schema)))
        self._is_live = grow_array(self._is_live, len(self._row_numbers), False)
        self._row_slots = grow_array(self._row_slots, len(self._row_numbers), NULL_WORD)
        slots = self.assign_slots([arrays[index] for index in self._join_indexes])
        self._is_live[rows], self._row_slots[rows] = True, slots
        for index, (column, array) in enumerate(zip(self._columns, arrays, strict=True)):
            column.codes = grow_array(column.codes, len(self._row_numbers), NULL_WORD)
            if index not in self._unread_indexes:
                column.codes[rows] = column.dictionary.encode_rows([array])
        self.row_count += len(rows)
        self._fill_slots(np.concatenate([self._further_rows, rows[slots != NULL_WORD]]))

    def delete_keys(self, keys: Sequence[pa.Array]) -> None:
        rows = self._row_numbers.find_codes(keys)
        self._is_live[rows] = False
        for column in self._columns:
            column.codes[rows] = NULL_WORD
        self.row_count -= len(rows)
        rows = rows[self._row_slots[rows] != NULL_WORD]
        slots = self._row_slots[rows]
        self._first_rows[slots[self._first_rows[slots] == rows]] = _NO_ROW
        self._changed_slots.append(slots)
        self._fill_slots(self._further_rows[self._is_live[self._further_rows]])

    def retain_slots(self, is_referenced: np.ndarray) -> Words:
        """Free the slots that have no row and are not `is_referenced`. Return each old slot's new number."""
        first_rows = self._first_rows[: len(self.slots)]
        is_used = is_referenced | (first_rows != _NO_ROW)
        self.slots, new_slots = self.slots.retain_codes(np.where(is_used, np.arange(len(is_used)), NULL_WORD))
        has_slot = self._row_slots != NULL_WORD
        self._row_slots[has_slot] = new_slots[self._row_slots[has_slot]]
        self._first_rows, self._version = first_rows[is_used], None
        return new_slots

    def make_slots_dense(self, max_slot_count: int) -> Words | None:
        """Make each integer key its own slot, now and when it is added, within about `max_slot_count` slots.

        Return each old slot's new number, or None if the slots stay as they are.
        """
        if not self._has_integer_key:
            return None
        keys = self.slots.arrays[0].to_numpy()
        self._dense_slot_limit = limit = min(max_slot_count, _MAX_DENSE_SLOTS_PER_KEY * len(keys))
        if np.array_equal(keys, np.arange(len(keys))) or keys.min() < 0 or keys.max() >= limit:
            return None
        self.slots, self._has_dense_slots = Dictionary([pa.int64()]), True
        self.slots.append_rows([pa.array(np.arange(keys.max() + 1))])
        has_slot = self._row_slots != NULL_WORD
        self._row_slots[has_slot] = keys[self._row_slots[has_slot]]
        first_rows, self._first_rows = self._first_rows[: len(keys)], np.full(len(self.slots), _NO_ROW)
        self._first_rows[keys], self._version = first_rows, None
        return keys

    def freeze_version(self) -> DimensionVersion:
        if self._version and not self._changed_slots:
            return replace(self._version, slot_keys=self.slots.arrays)
        self._collect_garbage()
        further_rows, further_matches = self._order_further_rows()
        entry_count = len(self._first_rows) + len(further_rows)
        if self._version:
            slots = np.concatenate(self._changed_slots)
        else:
            slots, self._arrays = (
                np.arange(len(self.slots)),
                [VersionedArray() for _ in range(1 + len(self._columns))],
            )
        if len(slots) > len(self.slots):  # An update lists its slot twice.
            slots = np.arange(len(self.slots))
        elements = np.concatenate([slots, np.arange(len(self._first_rows), entry_count)]) + 1
        rows = np.concatenate([self._first_rows.take(slots), further_rows])
        values = [(rows != _NO_ROW).view(np.uint8)]
        for column in self._columns:
            _gather_codes(column.codes, rows, codes := np.empty(len(rows), np.uint32))
            values.append(codes.astype(np.min_scalar_type(len(column.dictionary))))
        arrays = [
            array.set_values(entry_count + 1, elements, new)
            for array, new in zip(self._arrays, values, strict=True)
        ]
        dictionaries = [column.dictionary.arrays[0] for column in self._columns]
        encodings = tuple(Encoding(dictionary.type, dictionary) for dictionary in dictionaries)
        self._version = DimensionVersion(
            arrays[0], tuple(arrays[1:]), encodings, further_matches, self.slots.arrays
        )
        self._changed_slots = []
        return self._version

    def _fill_slots(self, rows: Indexes) -> None:
        """Make one of `rows` the first match of each slot that has none. The rest are further matches."""
        slots = self._row_slots[rows]
        is_free = self._first_rows[slots] == _NO_ROW
        self._first_rows[slots[is_free]] = rows[is_free]
        self._changed_slots.append(slots[is_free])
        self._further_rows = rows[self._first_rows[slots] != rows]

    def _order_further_rows(self) -> tuple[Indexes, tuple[FurtherMatches, ...]]:
        ordered, remaining, matches = self._further_rows[:0], self._further_rows, []
        while len(remaining):
            slots, indexes = np.unique(self._row_slots[remaining], return_index=True)
            matches.append(FurtherMatches(slots, len(self._first_rows) + len(ordered)))
            ordered, remaining = np.concatenate([ordered, remaining[indexes]]), np.delete(remaining, indexes)
        return ordered, tuple(matches)

    def _collect_garbage(self) -> None:
        if len(self._row_numbers) > 2 * self.row_count + _MIN_GARBAGE_LENGTH:
            rows = np.flatnonzero(self._is_live)
            self._row_numbers, _ = self._row_numbers.retain_codes(rows)
            new_numbers = np.append(np.cumsum(self._is_live) - 1, _NO_ROW)
            self._first_rows, self._further_rows = (
                new_numbers[self._first_rows],
                new_numbers[self._further_rows],
            )
            self._is_live, self._row_slots = self._is_live[rows], self._row_slots[rows]
            for column in self._columns:
                column.codes = column.codes[rows]
        for column in self._columns:
            if column.collect_garbage():
                self._version = None


@numba.njit(cache=True, nogil=True)
def _gather_codes(codes: np.ndarray, rows: np.ndarray, results: np.ndarray) -> None:
    """Store 1 plus the code of each row, or 0 for NULL and for `_NO_ROW`."""
    for index, row in enumerate(rows):
        results[index] = 0 if row == _NO_ROW else max(codes[row], -1) + 1
