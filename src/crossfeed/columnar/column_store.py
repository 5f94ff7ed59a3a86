"""Arrow columns as fields of a `RecordStore`. Slot -1 reads as NULL, which is how left joins pad."""

import functools
from abc import ABC, abstractmethod
from collections.abc import Callable

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arena import Arena, build_corruption_error
from crossfeed.columnar.arrays import (
    Indexes,
    Mask,
    compare_arrays,
    get_offsets_and_data,
    get_validity,
    get_value_dtype,
    get_values,
    is_variable_width,
    normalize_key,
)
from crossfeed.columnar.checksum import compute_range_checksum
from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line, store_word
from crossfeed.columnar.record_store import RecordStore, Words, get_byte_mask

_MAX_INLINE_SIZE = 40  # A UUID's text fits.
_CHECKSUM_SIZE = 4
_MIN_GARBAGE_SIZE = 1 << 16
_HEAP_COMPACTION_SPEED = 4


@numba.njit(cache=True, nogil=True)
def _build_validity(slots: np.ndarray, null_flags: np.ndarray, bitmap: np.ndarray) -> int:
    """Return the number of NULLs, and fill `bitmap` if there are any. `null_flags` has one row, or none."""
    valid_count = sign_bits = 0
    for row in range(len(slots)):
        sign_bits |= slots[row]
    if sign_bits >= 0 and len(null_flags) == 0:
        return 0
    for index in range(len(bitmap)):
        word = 0
        for bit in range(min(64, len(slots) - 64 * index)):
            unsigned_row = np.uint64(64 * index + bit)
            is_valid = int(slots[unsigned_row] >= 0)
            if len(null_flags):
                is_valid &= ~null_flags[0, unsigned_row]
            word |= is_valid << bit
            valid_count += is_valid
        bitmap[index] = word
    return len(slots) - valid_count


class ColumnStore(ABC):
    """The values of one column.

    Attributes:
        fields: Those of the value, then a NULL flag once the column has had a NULL.
        heap_size: The bytes of the live values that are stored outside their records.
    """

    def __init__(self, arrow_type: pa.DataType, records: RecordStore) -> None:
        self.type = arrow_type
        self.fields = np.empty(0, np.int64)
        self.heap_size = 0
        self._records = records
        self._value_field_count = 0

    def encode(self, array: pa.Array) -> Words:
        """Return the values of `fields` for the non-empty `array`, after adding the fields that it needs."""
        words = self._encode_values(array)
        for index in range(self._value_field_count, len(words)):
            self.fields = np.insert(self.fields, index, self._records.add_field(words[index, 0]))
            self._value_field_count += 1
        if array.null_count and len(self.fields) == len(words):
            self.fields = np.append(self.fields, self._records.add_field(0))
        return (
            words if len(self.fields) == len(words) else np.concatenate([words, ~get_validity(array)[None]])
        )

    def decode(self, words: Words, slots: Indexes) -> pa.Array:
        """Return the array whose `fields` in `slots` have the values `words`."""
        if len(words) == 0 or len(slots) == 0:
            return pa.nulls(len(slots), self.type)
        bitmap = np.empty((len(slots) + 63) // 64, np.int64)
        null_count = _build_validity(slots, words[self._value_field_count :], bitmap)
        buffers = map(pa.py_buffer, self._decode_values(words[: self._value_field_count]))
        validity = pa.py_buffer(bitmap) if null_count else None
        return pa.Array.from_buffers(self.type, len(slots), [validity, *buffers], null_count)

    def prepare_decode(self, words: Words, slots: Indexes) -> Callable[[], pa.Array]:
        """Return a function that gives the result of `decode`, also after later changes to the store."""
        array = self.decode(words, slots)
        return lambda: array

    def match_keys(self, keys: pa.Array, rows: Indexes, slots: Indexes) -> Mask:
        """Return where the `rows` of `keys` equal the values in `slots`. Neither may be NULL."""
        stored = self.decode(self._records.read(self.fields, slots), slots)
        return compare_arrays(normalize_key(keys), normalize_key(stored), rows)

    def release(self, slots: Indexes) -> None:  # noqa: B027
        """Note that the values in `slots` are garbage."""

    def cancel_insert(self) -> None:  # noqa: B027
        """Note that the values encoded since the last `collect_garbage` are garbage."""

    def collect_garbage(self, states: NDArray[np.uint8]) -> None:  # noqa: B027
        """Do work in proportion to what was encoded since the last call. Slots in state 0 are free."""

    @abstractmethod
    def _encode_values(self, array: pa.Array) -> Words: ...

    @abstractmethod
    def _decode_values(self, words: Words) -> list[np.ndarray]: ...


class _FixedWidthStore(ColumnStore):
    def __init__(self, arrow_type: pa.DataType, records: RecordStore) -> None:
        super().__init__(arrow_type, records)
        self._dtype = get_value_dtype(arrow_type)
        self._is_word_comparable = self._dtype.itemsize == 8 and not pa.types.is_floating(arrow_type)

    def prepare_decode(self, words: Words, slots: Indexes) -> Callable[[], pa.Array]:
        return functools.partial(self.decode, words, slots)

    def match_keys(self, keys: pa.Array, rows: Indexes, slots: Indexes) -> Mask:
        if self._is_word_comparable and keys.type.id == self.type.id:
            return get_values(keys).view(np.int64).take(rows) == self._records.read(self.fields[:1], slots)[0]
        return super().match_keys(keys, rows, slots)

    def _encode_values(self, array: pa.Array) -> Words:
        values = get_values(array)
        words = values.astype(np.int64) if values.itemsize < 8 else values.view(np.int64)
        return words.reshape(len(array), -1).T

    def _decode_values(self, words: Words) -> list[np.ndarray]:
        if self._dtype.itemsize == 8:
            return [words]
        if self._dtype.itemsize == 16:
            pairs = np.empty(words.size, np.int64)
            pairs[0::2], pairs[1::2] = words
            return [pairs]
        values = words[0].astype(self._dtype)
        return [np.packbits(values, bitorder="little") if self._dtype == np.bool_ else values]


@numba.njit(cache=True, nogil=True)
def _measure_strings(offsets: np.ndarray) -> tuple[int, int]:
    """Return the largest size of an inline value, and the heap space of the others."""
    inline_size = heap_size = 0
    for row in range(len(offsets) - 1):
        size = offsets[row + 1] - offsets[row]
        inline_size = max(inline_size, size if size <= _MAX_INLINE_SIZE else 0)
        heap_size += size + _CHECKSUM_SIZE if size > _MAX_INLINE_SIZE else 0
    return inline_size, heap_size


@numba.njit(cache=True, nogil=True)
def _encode_strings(
    offsets: np.ndarray, data: np.ndarray, heap: np.ndarray, salt: int, location: int, words: np.ndarray
) -> None:
    for row in range(len(offsets) - 1):
        start, size = offsets[row], offsets[row + 1] - offsets[row]
        words[0, row] = size
        if size > _MAX_INLINE_SIZE:
            # Unsigned indexes skip the check for negative ones, which lets the copy vectorize.
            for index in range(size):
                heap[np.uint64((location >> 1) + index)] = data[np.uint64(start + index)]
            checksum = compute_range_checksum(get_address(data) + start, size, salt + location)
            store_word(get_address(heap) + (location >> 1) + size, checksum)
            words[1, row] = location
            location += 2 * (size + _CHECKSUM_SIZE)
        elif start + _MAX_INLINE_SIZE <= len(data):
            for index in range(len(words) - 1):
                word = load_word(get_address(data) + start + 8 * index)
                words[1 + index, row] = word & get_byte_mask(max(size - 8 * index, 0))
        else:
            for index in range(size):
                words[1 + index // 8, row] |= np.int64(data[start + index]) << 8 * (index % 8)


@numba.njit(cache=True, nogil=True)
def _decode_strings(
    words: np.ndarray,
    heaps: tuple[np.ndarray, np.ndarray],
    salts: tuple[int, int],
    offsets: np.ndarray,
    data: np.ndarray,
) -> bool:
    """Return false if a heap is corrupt.

    Copies whole words. The next value overwrites the excess, and `data` has room for the last one's.
    """
    addresses, sizes = (get_address(heaps[0]), get_address(heaps[1])), (len(heaps[0]), len(heaps[1]))
    offsets[0] = end = 0
    for row in range(words.shape[1]):
        size, target = words[0, row], get_address(data) + end
        if size <= _MAX_INLINE_SIZE:
            for index in range(len(words) - 1):
                store_word(target + 8 * index, words[1 + index, row])
        else:
            location, later_location = words[1, row], words[1, min(row + 16, words.shape[1] - 1)]
            prefetch_line(addresses[later_location & 1] + (later_location >> 1))
            prefetch_line(addresses[later_location & 1] + (later_location >> 1) + 64)
            if (location >> 1) + size + 8 > sizes[location & 1]:
                raise IndexError("a slot was read after its removal")
            source = addresses[location & 1] + (location >> 1)
            for index in range(0, size, 8):
                store_word(target + index, load_word(source + index))
            checksum = compute_range_checksum(target, size, salts[location & 1] + location)
            if (checksum ^ load_word(source + size)) & get_byte_mask(_CHECKSUM_SIZE):
                return False
        end += size
        offsets[row + 1] = end
    return True


class _VariableWidthStore(ColumnStore):
    """The fields are a value's size, then its bytes or, if it is long, `2 * heap offset + heap index`.

    Long values are appended to the current heap, each followed by its checksum. When half of it is garbage,
    the other heap becomes current, and later writes each move a share of the live values there.
    """

    def __init__(self, arrow_type: pa.DataType, records: RecordStore) -> None:
        super().__init__(arrow_type, records)
        self._heaps = [Arena(), Arena()]
        self._heap_index = 0
        self._recently_added_size = 0
        self._next_moved_slot = 0

    def release(self, slots: Indexes) -> None:
        if self.heap_size:
            sizes = self._records.read(self.fields[:1], slots)
            self.heap_size -= int((sizes[sizes > _MAX_INLINE_SIZE] + _CHECKSUM_SIZE).sum())

    def cancel_insert(self) -> None:
        self.heap_size -= self._recently_added_size
        self._recently_added_size = 0

    def collect_garbage(self, states: NDArray[np.uint8]) -> None:
        added_size, self._recently_added_size = self._recently_added_size, 0
        old_index = 1 - self._heap_index
        if old_size := self._heaps[old_index].size:
            start = self._next_moved_slot
            end = start + 1 + len(states) * _HEAP_COMPACTION_SPEED * added_size // old_size
            self._move_values(start + np.flatnonzero(states[start:end]))
            self._next_moved_slot = end
            if end >= len(states):
                self._heaps[old_index] = Arena()
            return
        # Compaction visits every slot, so a small heap must have garbage in proportion to them too.
        garbage_size = self._heaps[self._heap_index].size - self.heap_size
        if garbage_size > max(self.heap_size, len(states), _MIN_GARBAGE_SIZE):
            self._heap_index, self._next_moved_slot = old_index, 0

    def _move_values(self, slots: Indexes) -> None:
        words = self._records.read(self.fields[:2], slots)
        if len(rows := self._find_heap_rows(words, 1 - self._heap_index)):
            offsets, data = self._decode_values(words.take(rows, axis=1))
            offsets.flags.writeable = data.flags.writeable = False
            heap_size = offsets[-1] + _CHECKSUM_SIZE * len(rows)
            self._records.write(self.fields[:2], slots[rows], self._store_values(offsets, data, 2, heap_size))

    def _encode_values(self, array: pa.Array) -> Words:
        offsets, data = get_offsets_and_data(array)
        inline_size, heap_size = _measure_strings(offsets)
        field_count = max(2, 1 + (inline_size + 7) // 8, self._value_field_count)
        words = self._store_values(offsets, data, field_count, heap_size)
        self._recently_added_size += heap_size
        self.heap_size += heap_size
        return words

    def _store_values(self, offsets: np.ndarray, data: np.ndarray, field_count: int, heap_size: int) -> Words:
        heap = self._heaps[self._heap_index]
        location = 2 * heap.allocate(int(heap_size)) + self._heap_index if heap_size else 0
        words = np.zeros((field_count, len(offsets) - 1), np.int64)
        _encode_strings(offsets, data, heap.data, heap.salt, location, words)
        return words

    def _decode_values(self, words: Words) -> list[np.ndarray]:
        def find_ranges(rows: Indexes) -> tuple[Indexes, Indexes]:
            starts = words[1, rows] >> 1
            return starts, starts + words[0, rows] + 8

        for index, heap in enumerate(self._heaps):
            if heap.size:
                heap.prefetch(self._find_heap_rows(words, index), find_ranges)
        offsets = np.empty(words.shape[1] + 1, np.int64)
        data = np.empty(words[0].sum() + _MAX_INLINE_SIZE, np.uint8)
        first, second = self._heaps
        if not _decode_strings(words, (first.data, second.data), (first.salt, second.salt), offsets, data):
            raise build_corruption_error()
        return [offsets, data[:-_MAX_INLINE_SIZE]]

    @staticmethod
    def _find_heap_rows(words: Words, heap_index: int) -> Indexes:
        return np.flatnonzero((words[0] > _MAX_INLINE_SIZE) & (words[1] & 1 == heap_index))


def create_column_store(arrow_type: pa.DataType, records: RecordStore) -> ColumnStore:
    return (_VariableWidthStore if is_variable_width(arrow_type) else _FixedWidthStore)(arrow_type, records)
