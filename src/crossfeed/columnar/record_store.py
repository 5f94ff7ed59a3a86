"""Records of 64-bit fields, addressed by slot, that store only the bytes in which values differ.

A record's fields are adjacent, so reading a row touches one page and usually one cache line. A field is
stored as the XOR with its base value, and a byte of it gets space only once some value has a bit set there.
That space, a *fragment*, is appended to the record. So an old record is a valid new record whose missing
bytes are zero, and widening never rewrites the table: each block of slots has its own record size, and is
copied to the current size when it is next written.
"""

import re

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arena import Arena
from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line, store_word

Words = NDArray[np.int64]
"""A matrix with a row for each field and a column for each slot."""

_BLOCK_BITS = 12
_BLOCK_SLOT_COUNT = 1 << _BLOCK_BITS
_BATCH_SIZE = 256  # The records that a kernel prefetches together, and then finds in the L1 cache.
# Blocks and fields are rows of plain matrices, because Numba is slow to dispatch on structured arrays.
_START, _RECORD_SIZE = range(2)
# A field's row ends in three numbers per fragment: its offset in the record, its mask, and its shift in bits.
_BASE_VALUE, _STORED_BITS, _FRAGMENT_COUNT, _FRAGMENTS = range(4)
_FIELD_ROW_LENGTH = _FRAGMENTS + 3 * 8


@numba.njit(inline="always")
def _fold_sign(word: int) -> int:
    """Invert the other 63 bits of a negative word, so that small magnitudes have few bits. Self-inverse."""
    return word ^ ((word >> 63) & 0x7FFFFFFFFFFFFFFF)


@numba.njit(inline="always")
def get_byte_mask(size: int) -> int:
    """Return a word whose lowest `size` bytes are set."""
    return -1 if size >= 8 else (1 << 8 * size) - 1


@numba.njit(cache=True, nogil=True)
def _find_missing_bits(
    layout: np.ndarray, fields: np.ndarray, words: np.ndarray, missing: np.ndarray
) -> bool:
    has_missing_bits = False
    for index in range(len(fields)):
        field = layout[fields[index]]
        base, bits = _fold_sign(field[_BASE_VALUE]), 0
        for row in range(words.shape[1]):
            bits |= _fold_sign(words[index, row]) ^ base
        missing[index] = bits & ~field[_STORED_BITS]
        has_missing_bits |= missing[index] != 0
    return has_missing_bits


@numba.njit(cache=True, nogil=True)
def _transfer_words(
    data: np.ndarray,
    blocks: np.ndarray,
    layout: np.ndarray,
    fields: np.ndarray,
    slots: np.ndarray,
    words: np.ndarray,
    scratch: np.ndarray,
    is_write: bool,
) -> None:
    """Copy `fields` of the records in `slots` to or from `words`."""
    addresses, record_sizes = scratch[0], scratch[1]
    for start in range(0, len(slots), _BATCH_SIZE):
        batch = slots[start : start + _BATCH_SIZE]
        for row in range(len(batch)):
            slot = max(batch[row], 0)
            if slot >> _BLOCK_BITS >= len(blocks):
                raise IndexError("a slot has never been written")
            block = slot >> _BLOCK_BITS
            record_size = blocks[block, _RECORD_SIZE]
            addresses[row] = (
                get_address(data) + blocks[block, _START] + (slot % _BLOCK_SLOT_COUNT) * record_size
            )
            record_sizes[row] = record_size
            prefetch_line(addresses[row])
            prefetch_line(addresses[row] + record_size + 4)
        for index in range(len(fields)):
            field, values = layout[fields[index]], words[index, start : start + _BATCH_SIZE]
            base = _fold_sign(field[_BASE_VALUE])
            if not is_write:
                for row in range(len(batch)):
                    values[row] = base
            for column in range(_FRAGMENTS, _FRAGMENTS + 3 * field[_FRAGMENT_COUNT], 3):
                offset, mask, shift = field[column], field[column + 1], field[column + 2]
                if is_write:
                    for row in range(len(batch)):
                        bits = (_fold_sign(values[row]) ^ base) >> shift & mask
                        store_word(addresses[row] + offset, load_word(addresses[row] + offset) & ~mask | bits)
                else:
                    for row in range(len(batch)):
                        if offset < record_sizes[row]:
                            values[row] ^= (load_word(addresses[row] + offset) & mask) << shift
            if not is_write:
                for row in range(len(batch)):
                    values[row] = _fold_sign(values[row]) & ~(batch[row] >> 63)


@numba.njit(cache=True, nogil=True)
def _has_narrow_block(blocks: np.ndarray, slots: np.ndarray, record_size: int) -> bool:
    for slot in slots:
        block = slot >> _BLOCK_BITS
        if block >= len(blocks) or blocks[block, _RECORD_SIZE] < record_size:
            return True
    return False


class RecordStore:
    """A failed write changes no record. For use by one thread at a time, even to read."""

    def __init__(self) -> None:
        self.record_size = 0
        self._arena = Arena()
        self._layout = np.zeros((0, _FIELD_ROW_LENGTH), np.int64)
        self._blocks = np.zeros((1, 2), np.int64)
        self._scratch = np.empty((2, _BATCH_SIZE), np.int64)
        self._prefetched_slots: Indexes | None = None

    def add_field(self, base_value: int) -> int:
        """Add a field, which has `base_value` in all existing records, and return its number."""
        self._layout = np.concatenate([self._layout, np.zeros((1, _FIELD_ROW_LENGTH), np.int64)])
        self._layout[-1, _BASE_VALUE] = base_value
        return len(self._layout) - 1

    def read(self, fields: Indexes, slots: Indexes) -> Words:
        """Return `fields` of the records in `slots`, with zeros for slot -1."""
        if slots is not self._prefetched_slots:  # Callers read one column after another.
            self._arena.prefetch(slots, self._find_ranges)
            self._prefetched_slots = slots
        words = np.empty((len(fields), len(slots)), np.int64)
        _transfer_words(
            self._arena.data, self._blocks, self._layout, fields, slots, words, self._scratch, False
        )
        return words

    def write(self, fields: Indexes, slots: Indexes, words: Words) -> None:
        """Set `fields` of the records in the non-empty `slots`."""
        missing_bits = np.empty(len(fields), np.int64)
        if _find_missing_bits(self._layout, fields, words, missing_bits):
            for field, bits in zip(fields, missing_bits, strict=True):
                self._add_fragments(self._layout[field], bits.tobytes())
        if _has_narrow_block(self._blocks, slots, self.record_size):
            self._widen_blocks(np.flatnonzero(np.bincount(slots >> _BLOCK_BITS)))
        self._arena.prefetch(slots, self._find_ranges)
        _transfer_words(
            self._arena.data, self._blocks, self._layout, fields, slots, words, self._scratch, True
        )

    def _find_ranges(self, slots: Indexes) -> tuple[Indexes, Indexes]:
        slots = np.maximum(slots, 0)
        blocks = self._blocks.take(slots >> _BLOCK_BITS, axis=0)
        starts = blocks[:, _START] + (slots % _BLOCK_SLOT_COUNT) * blocks[:, _RECORD_SIZE]
        return starts, starts + (self.record_size + 8)

    def _find_block_ranges(self, block_indexes: Indexes) -> tuple[Indexes, Indexes]:
        blocks = self._blocks.take(block_indexes, axis=0)
        return blocks[:, _START].copy(), blocks[:, _START] + _BLOCK_SLOT_COUNT * blocks[:, _RECORD_SIZE]

    def _add_fragments(self, field: np.ndarray, missing_bytes: bytes) -> None:
        for match in re.finditer(rb"[^\0]+", missing_bytes):
            size, shift = len(match[0]), 8 * match.start()
            mask, column = np.int64(get_byte_mask.py_func(size)), _FRAGMENTS + 3 * field[_FRAGMENT_COUNT]
            field[column : column + 3] = self.record_size, mask, shift
            field[_STORED_BITS] |= mask << shift
            field[_FRAGMENT_COUNT] += 1
            self.record_size += size

    def _widen_blocks(self, block_indexes: Indexes) -> None:
        added_count = max(block_indexes[-1] + 1 - len(self._blocks), 0)
        self._blocks = np.concatenate([self._blocks, np.zeros((added_count, 2), np.int64)])
        block_indexes = block_indexes[self._blocks[block_indexes, _RECORD_SIZE] < self.record_size]
        self._arena.prefetch(block_indexes, self._find_block_ranges)
        for index in block_indexes:
            old_start, old_size = self._blocks[index].tolist()
            start = self._arena.allocate(_BLOCK_SLOT_COUNT * self.record_size)
            self._get_block(start, self.record_size)[:, :old_size] = self._get_block(old_start, old_size)
            self._blocks[index] = start, self.record_size
            self._arena.release(old_start, _BLOCK_SLOT_COUNT * old_size)

    def _get_block(self, start: int, record_size: int) -> np.ndarray:
        data = self._arena.data[start : start + _BLOCK_SLOT_COUNT * record_size]
        return data.reshape(_BLOCK_SLOT_COUNT, record_size)
