"""Mutable columns addressed by slot. Slot -1 reads as NULL, which is how left joins pad."""

from abc import ABC, abstractmethod

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import (
    Indexes,
    Mask,
    build_array,
    get_offsets_and_data,
    get_validity,
    get_value_dtype,
    get_values,
    is_variable_width,
)


class ColumnStore(ABC):
    """The values of one column. Capacity always exceeds the highest slot, so that -1 can be read."""

    def __init__(self, arrow_type: pa.DataType) -> None:
        self.type = arrow_type
        self._capacity = 0
        self._is_null: Mask | None = None

    def resize(self, capacity: int) -> None:
        self._capacity = capacity
        if self._is_null is not None:
            self._is_null.resize(capacity, refcheck=False)
        self._resize_values(capacity)

    def write(self, slots: Indexes, array: pa.Array) -> None:
        """Store the non-empty `array` in the free `slots`."""
        if array.null_count and self._is_null is None:
            self._is_null = np.zeros(self._capacity, np.bool_)
        if self._is_null is not None:
            self._is_null[slots] = ~get_validity(array)
        self._write_values(slots, array)

    def read(self, slots: Indexes) -> pa.Array:
        validity = slots >= 0
        if self._is_null is not None:
            validity &= ~self._is_null.take(slots)
        return build_array(self.type, self._read_buffers(slots), None if validity.all() else validity)

    def release(self, slots: Indexes) -> None:  # noqa: B027
        """Free the memory that the values in `slots` own."""

    @abstractmethod
    def _resize_values(self, capacity: int) -> None: ...

    @abstractmethod
    def _write_values(self, slots: Indexes, array: pa.Array) -> None: ...

    @abstractmethod
    def _read_buffers(self, slots: Indexes) -> list[np.ndarray]: ...


class _FixedWidthStore(ColumnStore):
    def __init__(self, arrow_type: pa.DataType) -> None:
        super().__init__(arrow_type)
        self._values = np.zeros(0, get_value_dtype(arrow_type))

    def _resize_values(self, capacity: int) -> None:
        self._values.resize(capacity, refcheck=False)

    def _write_values(self, slots: Indexes, array: pa.Array) -> None:
        self._values[slots] = get_values(array)

    def _read_buffers(self, slots: Indexes) -> list[np.ndarray]:
        return [self._values.take(slots)]


@numba.njit(cache=True, nogil=True)
def _gather_strings(heap: np.ndarray, starts: np.ndarray, offsets: np.ndarray) -> np.ndarray:
    data = np.empty(offsets[-1], np.uint8)
    for row in range(len(starts)):
        # Unsigned indexes skip the check for negative ones, which lets the copy vectorize.
        source, target = np.uint64(starts[row]), np.uint64(offsets[row])
        for index in range(offsets[row + 1] - offsets[row]):
            data[target + np.uint64(index)] = heap[source + np.uint64(index)]
    return data


class _VariableWidthStore(ColumnStore):
    """Appends values to a heap, and compacts the heap instead of growing it when half is garbage."""

    def __init__(self, arrow_type: pa.DataType) -> None:
        super().__init__(arrow_type)
        self._starts = np.zeros(0, np.int64)
        self._lengths = np.zeros(0, np.uint32)
        self._heap = np.zeros(0, np.uint8)
        self._heap_end = 0
        self._garbage_size = 0

    def release(self, slots: Indexes) -> None:
        self._garbage_size += int(self._lengths.take(slots).sum())
        self._lengths[slots] = 0

    def _resize_values(self, capacity: int) -> None:
        self._starts.resize(capacity, refcheck=False)
        self._lengths.resize(capacity, refcheck=False)

    def _write_values(self, slots: Indexes, array: pa.Array) -> None:
        offsets, data = get_offsets_and_data(array)
        size = int(offsets[-1] - offsets[0])
        if self._heap_end + size > len(self._heap):
            # Compaction visits every slot, so a small heap must have garbage in proportion to them too.
            if self._garbage_size > max(self._heap_end // 2, self._capacity):
                self._compact_heap()
            self._heap.resize((self._heap_end + size) * 5 // 4, refcheck=False)
        self._heap[self._heap_end : self._heap_end + size] = data[offsets[0] : offsets[-1]]
        self._starts[slots] = offsets[:-1] + (self._heap_end - offsets[0])
        self._lengths[slots] = np.diff(offsets)
        self._heap_end += size

    def _read_buffers(self, slots: Indexes) -> list[np.ndarray]:
        offsets = np.zeros(len(slots) + 1, np.int64)
        np.cumsum(self._lengths.take(slots), out=offsets[1:])
        return [offsets, _gather_strings(self._heap, self._starts.take(slots), offsets)]

    def _compact_heap(self) -> None:
        offsets, data = self._read_buffers(np.arange(self._capacity))
        self._starts[:] = offsets[:-1]
        self._heap, self._heap_end, self._garbage_size = data.copy(), len(data), 0


def create_column_store(arrow_type: pa.DataType) -> ColumnStore:
    return _VariableWidthStore(arrow_type) if is_variable_width(arrow_type) else _FixedWidthStore(arrow_type)
