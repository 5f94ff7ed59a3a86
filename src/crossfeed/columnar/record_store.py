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
_BLOCK = np.dtype([("start", np.int64), ("record_size", np.int64)])
_FIELD = np.dtype(
    [
        ("base_value", np.int64),
        ("stored_bits", np.int64),
        ("fragment_count", np.int64),
        # Of each fragment: its offset in the record, its size, and its offset in the field, in bytes.
        ("offsets", np.int64, 8),
        ("sizes", np.int64, 8),
        ("shifts", np.int64, 8),
    ]
)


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
        base, bits = _fold_sign(field.base_value), 0
        for row in range(words.shape[1]):
            bits |= _fold_sign(words[index, row]) ^ base
        missing[index] = bits & ~field.stored_bits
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
            block = blocks[slot >> _BLOCK_BITS]
            addresses[row] = get_address(data) + block.start + (slot % _BLOCK_SLOT_COUNT) * block.record_size
            record_sizes[row] = block.record_size
            prefetch_line(addresses[row])
            prefetch_line(addresses[row] + block.record_size + 4)
        for index in range(len(fields)):
            field, values = layout[fields[index]], words[index, start : start + _BATCH_SIZE]
            base = _fold_sign(field.base_value)
            if not is_write:
                for row in range(len(batch)):
                    values[row] = base
            for fragment in range(field.fragment_count):
                offset, size = field.offsets[fragment], field.sizes[fragment]
                mask, shift = get_byte_mask(size), 8 * field.shifts[fragment]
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


class RecordStore:
    """A failed write changes no record."""

    def __init__(self) -> None:
        self.record_size = 0
        self._arena = Arena()
        self._layout = np.zeros(0, _FIELD)
        self._blocks = np.zeros(1, _BLOCK)
        self._prefetched_slots: Indexes | None = None

    def add_field(self, base_value: int) -> int:
        """Add a field, which has `base_value` in all existing records, and return its number."""
        self._layout = np.concatenate([self._layout, np.zeros(1, _FIELD)])
        self._layout["base_value"][-1] = base_value
        return len(self._layout) - 1

    def read(self, fields: Indexes, slots: Indexes) -> Words:
        """Return `fields` of the records in `slots`, with zeros for slot -1."""
        if slots is not self._prefetched_slots:  # Callers read one column after another.
            self._arena.prefetch(slots, self._find_ranges)
            self._prefetched_slots = slots
        words = np.empty((len(fields), len(slots)), np.int64)
        self._transfer(fields, slots, words, is_write=False)
        return words

    def write(self, fields: Indexes, slots: Indexes, words: Words) -> None:
        """Set `fields` of the records in the non-empty `slots`."""
        missing_bits = np.empty(len(fields), np.int64)
        if _find_missing_bits(self._layout, fields, words, missing_bits):
            for field, bits in zip(fields, missing_bits, strict=True):
                self._add_fragments(self._layout[field], bits.tobytes())
        block_indexes = slots >> _BLOCK_BITS
        if (added_count := block_indexes.max() + 1 - len(self._blocks)) > 0:
            self._blocks = np.concatenate([self._blocks, np.zeros(added_count, _BLOCK)])
        narrow_indexes = block_indexes[self._blocks["record_size"][block_indexes] < self.record_size]
        if len(narrow_indexes):
            self._widen_blocks(np.flatnonzero(np.bincount(narrow_indexes)))
        self._arena.prefetch(slots, self._find_ranges)
        self._transfer(fields, slots, words, is_write=True)

    def _transfer(self, fields: Indexes, slots: Indexes, words: Words, is_write: bool) -> None:
        scratch = np.empty((2, _BATCH_SIZE), np.int64)
        _transfer_words(self._arena.data, self._blocks, self._layout, fields, slots, words, scratch, is_write)

    def _find_ranges(self, slots: Indexes) -> tuple[Indexes, Indexes]:
        slots = np.maximum(slots, 0)
        blocks = self._blocks.take(slots >> _BLOCK_BITS)
        starts = blocks["start"] + (slots % _BLOCK_SLOT_COUNT) * blocks["record_size"]
        return starts, starts + (self.record_size + 8)

    def _find_block_ranges(self, block_indexes: Indexes) -> tuple[Indexes, Indexes]:
        blocks = self._blocks.take(block_indexes)
        return blocks["start"].copy(), blocks["start"] + _BLOCK_SLOT_COUNT * blocks["record_size"]

    def _add_fragments(self, field: np.void, missing_bytes: bytes) -> None:
        for match in re.finditer(rb"[^\0]+", missing_bytes):
            index, size = field["fragment_count"], len(match[0])
            field["offsets"][index], field["sizes"][index] = self.record_size, size
            field["shifts"][index] = match.start()
            field["stored_bits"] |= np.uint64((256**size - 1) << 8 * match.start()).view(np.int64)
            field["fragment_count"] += 1
            self.record_size += size

    def _widen_blocks(self, block_indexes: Indexes) -> None:
        self._arena.prefetch(block_indexes, self._find_block_ranges)
        for index in block_indexes:
            old_start, old_size = self._blocks[index].item()
            start = self._arena.allocate(_BLOCK_SLOT_COUNT * self.record_size)
            self._get_block(start, self.record_size)[:, :old_size] = self._get_block(old_start, old_size)
            self._blocks[index] = start, self.record_size
            self._arena.release(old_start, _BLOCK_SLOT_COUNT * old_size)

    def _get_block(self, start: int, record_size: int) -> np.ndarray:
        data = self._arena.data[start : start + _BLOCK_SLOT_COUNT * record_size]
        return data.reshape(_BLOCK_SLOT_COUNT, record_size)
