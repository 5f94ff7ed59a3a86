"""Append-only dictionaries, which give each distinct value a small integer code.

A code never changes and its value is never overwritten, so a version holds a dictionary as an Arrow array
over the same memory, while the writer appends beyond that array's end.
"""

import math
import threading
from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import (
    build_array,
    compare_arrays,
    get_offsets_and_data,
    get_validity,
    get_value_dtype,
    get_values,
    is_variable_width,
)
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.serving.shared_memory import allocate_shared
from crossfeed.serving.store.hash_table import HashTable, hash_keys
from crossfeed.serving.store.words import NULL_WORD, Words

_MIN_DIRECT_LENGTH, _MAX_DIRECT_ENTRIES_PER_ROW = 100, 4


def grow_array(
    array: np.ndarray, length: int, fill_value: int | None = None, is_shared: bool = False
) -> np.ndarray:
    """Return `array`, or a copy with spare capacity if it is shorter than `length`."""
    if length <= len(array):
        return array
    shape = (length + length // 2, *array.shape[1:])
    grown = allocate_shared(shape, array.dtype) if is_shared else np.empty(shape, array.dtype)
    grown[: len(array)] = array
    if fill_value is not None:
        grown[len(array) :] = fill_value
    return grown


class _AppendOnlyColumn:
    def __init__(self, arrow_type: pa.DataType) -> None:
        self.array = pa.array([], arrow_type)
        self.byte_count = 0
        self._offsets = np.zeros(1, np.int64)
        self._data = np.empty(0, np.uint8 if is_variable_width(arrow_type) else get_value_dtype(arrow_type))

    def append_values(self, values: pa.Array) -> None:
        start, end = len(self.array), len(self.array) + len(values)
        if is_variable_width(values.type):
            offsets, data = get_offsets_and_data(values)
            self._offsets = grow_array(self._offsets, end + 1, is_shared=True)
            self._offsets[start : end + 1] = offsets - offsets[0] + self._offsets[start]
            buffers, data = [self._offsets[: end + 1]], data[offsets[0] : offsets[-1]]
            start, end = self._offsets[start], self._offsets[end]
        else:
            buffers, data = [], get_values(values)
        self._data = grow_array(self._data, end, is_shared=True)
        self._data[start:end] = data
        self.byte_count += data.nbytes
        self.array = build_array(values.type, [*buffers, self._data[:end]], None)


def _view_bits(array: pa.Array) -> pa.Array:
    """Hashing would treat 0.0 and -0.0 as one value."""
    return array.view(f"int{array.type.bit_width}") if pa.types.is_floating(array.type) else array


@numba.njit(cache=True, nogil=True)
def _look_up_codes(first_value: int, table: np.ndarray, values: np.ndarray, codes: np.ndarray) -> None:
    """`table` has the code of each value from `first_value` on, or -1, and ends in -1."""
    for row in range(len(values)):
        code = table[min(values[row] - np.uint64(first_value), np.uint64(len(table) - 1))]
        codes[row] = NULL_WORD if code < 0 else code


def _build_direct_table(values: Words) -> tuple[int, np.ndarray] | None:
    """Return the first arguments of `_look_up_codes`, if most `values` are near the least one."""
    differences = (values - (first_value := int(values.min()))).view(np.uint64)
    codes = np.flatnonzero(differences < _MAX_DIRECT_ENTRIES_PER_ROW * len(values))
    if 2 * len(codes) < len(values):
        return None
    table = np.full(int(differences[codes].max()) + 2, -1, np.int32)
    table[differences[codes]] = codes
    return first_value, table


class Dictionary:
    """The distinct rows of columns with `arrow_types`, compared by their bytes.

    `encode_rows` is thread-safe, and locks only to add rows: a code is indexed after its value is stored.
    """

    def __init__(self, arrow_types: Sequence[pa.DataType]) -> None:
        self._columns = [_AppendOnlyColumn(arrow_type) for arrow_type in arrow_types]
        self._codes = HashTable()
        self._lock = threading.Lock()
        self._direct_table: tuple[int, np.ndarray] | None = None  # A cache, for dense integers such as ids.
        self._next_direct_length = _MIN_DIRECT_LENGTH if arrow_types == [pa.int64()] else math.inf

    def __len__(self) -> int:
        return len(self._columns[0].array)

    @property
    def arrays(self) -> list[pa.Array]:
        """Each column's values, by code. An array is replaced only when the dictionary grows."""
        return [column.array for column in self._columns]

    @property
    def byte_count(self) -> int:
        return sum(column.byte_count for column in self._columns)

    def find_codes(self, columns: Sequence[pa.Array]) -> Words:
        """Return each row's code, or `NULL_WORD` if it has none."""
        if not (direct_table := self._direct_table):
            return self._find_hashed_codes(columns)
        _look_up_codes(
            *direct_table, get_values(column := columns[0]), codes := np.empty(len(column), np.int64)
        )
        is_missing = codes == NULL_WORD
        if column.null_count:
            is_missing &= (validity := get_validity(column))
            codes = np.where(validity, codes, NULL_WORD)
        if len(rows := np.flatnonzero(is_missing)):
            codes[rows] = self._find_hashed_codes([column.take(rows)])
        return codes

    def _find_hashed_codes(self, columns: Sequence[pa.Array]) -> Words:
        rows, candidates = self._codes.find_candidates(hash_keys(columns))
        is_match = np.ones(len(rows), np.bool_)
        has_one_each = len(rows) == len(columns[0]) and bool((rows[1:] != rows[:-1]).all())
        for stored, column in zip(self.arrays, columns, strict=True):
            is_match &= compare_arrays(stored, column if has_one_each else column.take(rows), candidates)
        if has_one_each:
            return np.where(is_match, candidates, NULL_WORD)
        codes = np.full(len(columns[0]), NULL_WORD)
        codes[rows[is_match]] = candidates[is_match]
        return codes

    def encode_rows(
        self, columns: Sequence[pa.Array], max_length: float = math.inf, max_bytes: float = math.inf
    ) -> Words:
        """Return each row's code, or `NULL_WORD` if it has a NULL. New rows get theirs in order.

        Raises OverflowError, and adds nothing, if the new rows would exceed `max_length` or `max_bytes`.
        """
        length, codes = self._codes.entry_count, self.find_codes(columns)
        is_new = codes == NULL_WORD
        for column in (column for column in columns if column.null_count):
            is_new &= get_validity(column)
        if len(new_rows := np.flatnonzero(is_new)):
            with self._lock:
                if len(self) > length:  # Another thread has added rows.
                    codes[new_rows] = self.find_codes([column.take(new_rows) for column in columns])
                    new_rows = new_rows[codes[new_rows] == NULL_WORD]
                new_columns = [column.take(new_rows) for column in columns]
                codes[new_rows] = self._add_distinct_rows(new_columns, max_length, max_bytes)
        return codes

    def _add_distinct_rows(self, columns: Sequence[pa.Array], max_length: float, max_bytes: float) -> Words:
        group_ids, group_count = assign_group_ids_by_hash(list(map(_view_bits, columns)))
        representatives = np.empty(group_count, np.int64)
        representatives[group_ids] = np.arange(len(group_ids))
        values, first_code = [column.take(representatives) for column in columns], len(self)
        byte_count = self.byte_count + sum(array.get_total_buffer_size() for array in values)
        if first_code + group_count > max_length or byte_count > max_bytes:
            raise OverflowError("the dictionary is full")
        self.append_rows(values)
        return group_ids + first_code

    def append_rows(self, columns: Sequence[pa.Array]) -> None:
        """Give the next codes to distinct new rows that have no NULL."""
        if len(columns[0]):
            codes = np.arange(len(self), len(self) + len(columns[0]))
            for stored, values in zip(self._columns, columns, strict=True):
                stored.append_values(values)
            self._codes.insert_ids(hash_keys(columns), codes)
        if len(self) >= self._next_direct_length:
            self._direct_table = _build_direct_table(self.arrays[0].to_numpy())
            self._next_direct_length = 1.25 * len(self)

    def retain_codes(self, codes: Words) -> "tuple[Dictionary, Words]":
        """Return a dictionary of only the values with `codes`, and what each of `codes` is in it."""
        is_valid = codes != NULL_WORD
        is_used = np.zeros(len(self), np.bool_)
        is_used[codes[is_valid]] = True
        retained, new_codes = Dictionary([array.type for array in self.arrays]), codes.copy()
        retained.append_rows([array.filter(is_used) for array in self.arrays])
        new_codes[is_valid] = (np.cumsum(is_used) - 1)[codes[is_valid]]
        return retained, new_codes
