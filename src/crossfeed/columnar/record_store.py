"""Records of 64-bit fields, addressed by slot, that store only the bytes in which values differ.

A record's fields are adjacent, so reading a row touches one page and usually one cache line. A field is
stored as the XOR with its base value, and a byte of it gets space only once some value has a bit set there.
That space, a *fragment*, is appended to the record. So an old record is a valid new record whose missing
bytes are zero, and widening never rewrites the table: each block of slots has its own record size, and is
copied to the current size when it is next written.

Each *section* of up to 64 bytes of a record follows its own checksum, which counts missing bytes as zeros. It
includes the slot, and the *stamp* of the slot's group, which is kept in memory and changes with every write
to the group. So a page that the disk has zeroed, misplaced or not updated fails as a flipped bit does. A
write verifies the section first, and therefore never gives damaged bytes a valid checksum.
"""

import math
import os
import re

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arena import Arena, build_corruption_error
from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.checksum import LINE_SIZE, allocate_lines, copy_line
from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line, store_word

Words = NDArray[np.int64]
"""A matrix with a row for each field and a column for each slot."""

_BLOCK_BITS = 12
_BLOCK_SLOT_COUNT = 1 << _BLOCK_BITS
_BATCH_SIZE = 256  # The records that a kernel prefetches together, and then finds in the L1 cache.
_GROUP_BITS = 7
_GROUP_SLOT_COUNT = 1 << _GROUP_BITS
_SECTION_SIZE, _CHECKSUM_SIZE = LINE_SIZE, 4
_SECTION_STRIDE = _CHECKSUM_SIZE + _SECTION_SIZE
_CHECKSUM_MASK = (1 << 32) - 1
# The rows of a kernel's scratch matrix. Those from _SECTIONS on hold the copy of a section of each record.
_ADDRESSES, _SIZES, _SEEDS, _SECTIONS = range(4)
_SCRATCH_ROW_COUNT = _SECTIONS + _SECTION_SIZE // 8 + 1
# Blocks and fields are rows of plain matrices, because Numba is slow to dispatch on structured arrays.
_START, _RECORD_SIZE = range(2)
# A field's row ends in three numbers per fragment: its offset without checksums, its mask and its shift.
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


@numba.njit(inline="always")
def _store_masked(address: int, word: int, mask: int) -> None:
    store_word(address, load_word(address) & ~mask | word & mask)


@numba.njit(inline="always")
def _compute_seed(stamp: int, slot: int, section: int) -> int:
    return stamp ^ slot ^ section << 20


@numba.njit(cache=True, nogil=True)
def _load_sections(
    data: np.ndarray,
    blocks: np.ndarray,
    stamps: np.ndarray,
    slots: np.ndarray,
    section: int,
    scratch: np.ndarray,
) -> bool:
    """Copy a section of each record to `scratch`, and return whether all are intact."""
    addresses, sizes, seeds = scratch[_ADDRESSES], scratch[_SIZES], scratch[_SEEDS]
    start = section * _SECTION_STRIDE + _CHECKSUM_SIZE
    for row in range(len(slots)):
        slot = max(slots[row], 0)
        block = slot >> _BLOCK_BITS
        if block >= len(blocks):
            raise IndexError("a slot has never been written")
        record_size = blocks[np.uint64(block), _RECORD_SIZE]
        size = min(max(record_size - start, 0), _SECTION_SIZE) & ~(slots[row] >> 63)
        offset = blocks[np.uint64(block), _START] + (slot & _BLOCK_SLOT_COUNT - 1) * record_size + start
        address = get_address(data) + (offset if size else _CHECKSUM_SIZE)
        prefetch_line(address - _CHECKSUM_SIZE)
        prefetch_line(address + (size - 1 | 31))
        addresses[row], sizes[row] = address, size
        seeds[row] = _compute_seed(stamps[slot >> _GROUP_BITS], slot, section)
    copies, mismatches = get_address(scratch) + _SECTIONS * scratch.strides[0], 0
    for row in range(len(slots)):
        address, size = addresses[row], sizes[row]
        checksum = copy_line(address, copies + row * _SECTION_SIZE, size) ^ seeds[row]
        mismatches |= (checksum ^ load_word(address - _CHECKSUM_SIZE)) & -size >> 63
    return mismatches & _CHECKSUM_MASK == 0


@numba.njit(cache=True, nogil=True)
def _store_sections(scratch: np.ndarray, row_count: int) -> None:
    """Write back what `_load_sections` has copied, with new checksums."""
    addresses, sizes, seeds = scratch[_ADDRESSES], scratch[_SIZES], scratch[_SEEDS]
    copy = get_address(scratch) + _SECTIONS * scratch.strides[0]
    discarded_line = copy + _BATCH_SIZE * _SECTION_SIZE
    for row in range(row_count):
        address, size = addresses[row], sizes[row]
        checksum = (copy_line(copy, discarded_line, size) ^ seeds[row]) & _CHECKSUM_MASK
        first_word = checksum | load_word(copy) << 8 * _CHECKSUM_SIZE
        if size < 8:
            _store_masked(address - _CHECKSUM_SIZE, first_word, _CHECKSUM_MASK)
            _store_masked(address, load_word(copy), get_byte_mask(size))
        else:  # Overlapping words need no mask, and so no load that would wait for the last store.
            store_word(address - _CHECKSUM_SIZE, first_word)
            for offset in range(0, _SECTION_SIZE, 8):
                store_word(address + min(offset, size - 8), load_word(copy + min(offset, size - 8)))
        copy += _SECTION_SIZE


@numba.njit(cache=True, nogil=True)
def _transfer_words(
    data: np.ndarray,
    blocks: np.ndarray,
    stamps: np.ndarray,
    layout: np.ndarray,
    section_count: int,
    fields: np.ndarray,
    slots: np.ndarray,
    words: np.ndarray,
    scratch: np.ndarray,
    is_write: bool,
) -> bool:
    """Copy `fields` of the records in `slots` to or from `words`. Return false if a record is corrupt."""
    copies = get_address(scratch) + _SECTIONS * scratch.strides[0]
    for start in range(0, len(slots), _BATCH_SIZE):
        batch = slots[start : start + _BATCH_SIZE]
        for index in range(0 if is_write else len(fields)):
            words[index, start : start + _BATCH_SIZE] = _fold_sign(layout[fields[index], _BASE_VALUE])
        for section in range(section_count):
            is_loaded = False
            for index in range(len(fields)):
                field, values = layout[fields[index]], words[index, start : start + _BATCH_SIZE]
                base = _fold_sign(field[_BASE_VALUE])
                for column in range(_FRAGMENTS, _FRAGMENTS + 3 * field[_FRAGMENT_COUNT], 3):
                    offset, mask, shift = field[column], field[column + 1], field[column + 2]
                    if offset // _SECTION_SIZE != section:
                        continue
                    is_loaded = is_loaded or _load_sections(data, blocks, stamps, batch, section, scratch)
                    if not is_loaded:
                        return False
                    address = copies + offset % _SECTION_SIZE
                    if is_write:
                        for row in range(len(batch)):
                            bits = (_fold_sign(values[row]) ^ base) >> shift
                            _store_masked(address + row * _SECTION_SIZE, bits, mask)
                    else:
                        for row in range(len(batch)):
                            values[row] ^= (load_word(address + row * _SECTION_SIZE) & mask) << shift
            if is_write and is_loaded:
                _store_sections(scratch, len(batch))
        for index in range(0 if is_write else len(fields)):
            values = words[index, start : start + _BATCH_SIZE]
            for row in range(len(batch)):
                values[row] = _fold_sign(values[row]) & ~(batch[row] >> 63)
    return True


@numba.njit(cache=True, nogil=True)
def _advance_stamps(data: np.ndarray, blocks: np.ndarray, stamps: np.ndarray, slots: np.ndarray) -> None:
    """Give the groups of `slots` new stamps. A checksum that was wrong stays wrong."""
    previous_group = -1
    for slot in slots:
        group, block = slot >> _GROUP_BITS, slot >> _BLOCK_BITS
        if group == previous_group:
            continue
        previous_group, old_stamp = group, np.int64(stamps[group])
        stamps[group] = old_stamp + 0x9E3779B9
        difference, record_size = old_stamp ^ stamps[group], blocks[block, _RECORD_SIZE]
        first_index = (group << _GROUP_BITS) % _BLOCK_SLOT_COUNT
        start = get_address(data) + blocks[block, _START] + first_index * record_size
        for offset in range(0, record_size, _SECTION_STRIDE):
            for index in range(_GROUP_SLOT_COUNT):
                address = start + offset + index * record_size
                store_word(address, load_word(address) ^ difference)


@numba.njit(cache=True, nogil=True)
def _has_narrow_block(blocks: np.ndarray, slots: np.ndarray, record_size: int) -> bool:
    for slot in slots:
        block = slot >> _BLOCK_BITS
        if block >= len(blocks) or blocks[block, _RECORD_SIZE] < record_size:
            return True
    return False


@numba.njit(cache=True, nogil=True)
def _initialize_sections(
    block: np.ndarray, old_size: int, stamps: np.ndarray, first_slot: int, scratch: np.ndarray
) -> None:
    """Write the checksums of the empty sections that `block` has beyond a record size of `old_size`."""
    empty_checksum = copy_line(get_address(scratch), get_address(scratch), 0)
    for offset in range(old_size + -old_size % _SECTION_STRIDE, block.shape[1], _SECTION_STRIDE):
        for index in range(len(block)):
            address, slot = get_address(block) + index * block.shape[1] + offset, first_slot + index
            seed = _compute_seed(stamps[slot >> _GROUP_BITS], slot, offset // _SECTION_STRIDE)
            _store_masked(address, empty_checksum ^ seed, _CHECKSUM_MASK)


@numba.njit(cache=True, nogil=True, boundscheck=True)
def _locate_records(
    blocks: np.ndarray, slot_count: int, record_size: int, starts: np.ndarray, ends: np.ndarray
) -> None:
    """`starts` has slots, which this replaces by byte offsets."""
    for row in range(len(starts)):
        slot = max(starts[row], 0) & -slot_count
        block = slot >> _BLOCK_BITS
        starts[row] = blocks[block, _START] + slot % _BLOCK_SLOT_COUNT * blocks[block, _RECORD_SIZE]
        ends[row] = starts[row] + slot_count * record_size + 16


def _create_stamps(count: int) -> NDArray[np.uint32]:
    return np.frombuffer(os.urandom(4 * count), np.uint32).copy()


class RecordStore:
    """For use by one thread at a time, even to read.

    A write that finds the disk full changes no record. After a `CacheCorruptionError`, discard the store.

    Attributes:
        record_size: The bytes of all fragments, without checksums.
    """

    def __init__(self) -> None:
        self.record_size = 0
        self._arena = Arena()
        self._layout = np.zeros((0, _FIELD_ROW_LENGTH), np.int64)
        self._blocks = np.zeros((1, 2), np.int64)
        self._stamps = _create_stamps(_BLOCK_SLOT_COUNT >> _GROUP_BITS)
        self._scratch = allocate_lines(_SCRATCH_ROW_COUNT, _BATCH_SIZE)
        self._prefetched_slots: Indexes | None = None

    def add_field(self, base_value: int) -> int:
        """Add a field, which has `base_value` in all existing records, and return its number."""
        self._layout = np.concatenate([self._layout, np.zeros((1, _FIELD_ROW_LENGTH), np.int64)])
        self._layout[-1, _BASE_VALUE] = base_value
        return len(self._layout) - 1

    def read(self, fields: Indexes, slots: Indexes) -> Words:
        """Return `fields` of the records in `slots`, with zeros for slot -1."""
        if slots is not self._prefetched_slots:  # Callers read one column after another.
            self._arena.prefetch(slots, self.find_ranges)
            self._prefetched_slots = slots
        words = np.empty((len(fields), len(slots)), np.int64)
        self._transfer_words(fields, slots, words, is_write=False)
        return words

    def write(self, fields: Indexes, slots: Indexes, words: Words) -> None:
        """Set `fields` of the records in the non-empty `slots`, which are fastest in ascending order."""
        missing_bits = np.empty(len(fields), np.int64)
        if _find_missing_bits(self._layout, fields, words, missing_bits):
            for field, bits in zip(fields, missing_bits, strict=True):
                self._add_fragments(self._layout[field], bits.tobytes())
        if _has_narrow_block(self._blocks, slots, self._stored_size):
            self._widen_blocks(np.flatnonzero(np.bincount(slots >> _BLOCK_BITS)))
        self._arena.prefetch(slots, lambda keys: self.find_ranges(keys, _GROUP_SLOT_COUNT))
        self._transfer_words(fields, slots, words, is_write=True)
        _advance_stamps(self._arena.data, self._blocks, self._stamps, slots)

    @property
    def _section_count(self) -> int:
        return math.ceil(self.record_size / _SECTION_SIZE)

    @property
    def _stored_size(self) -> int:
        return self.record_size + _CHECKSUM_SIZE * self._section_count

    def _transfer_words(self, fields: Indexes, slots: Indexes, words: Words, is_write: bool) -> None:
        records = self._arena.data, self._blocks, self._stamps, self._layout, self._section_count
        if not _transfer_words(*records, fields, slots, words, self._scratch, is_write):
            raise build_corruption_error()

    def find_ranges(self, slots: Indexes, slot_count: int = 1) -> tuple[Indexes, Indexes]:
        """Return the byte range of the aligned `slot_count` slots around each of `slots`."""
        starts, ends = slots.astype(np.int64), np.empty(len(slots), np.int64)
        _locate_records(self._blocks, slot_count, self._stored_size, starts, ends)
        return starts, ends

    def _find_block_ranges(self, block_indexes: Indexes) -> tuple[Indexes, Indexes]:
        blocks = self._blocks.take(block_indexes, axis=0)
        return blocks[:, _START].copy(), blocks[:, _START] + _BLOCK_SLOT_COUNT * blocks[:, _RECORD_SIZE]

    def _add_fragments(self, field: np.ndarray, missing_bytes: bytes) -> None:
        for match in re.finditer(rb"[^\0]+", missing_bytes):
            size, shift = len(match[0]), 8 * match.start()
            if self.record_size % _SECTION_SIZE + size > _SECTION_SIZE:
                self.record_size += -self.record_size % _SECTION_SIZE
            mask, column = np.int64(get_byte_mask.py_func(size)), _FRAGMENTS + 3 * field[_FRAGMENT_COUNT]
            field[column : column + 3] = self.record_size, mask, shift
            field[_STORED_BITS] |= mask << shift
            field[_FRAGMENT_COUNT] += 1
            self.record_size += size

    def _widen_blocks(self, block_indexes: Indexes) -> None:
        added_count = max(block_indexes[-1] + 1 - len(self._blocks), 0)
        self._blocks = np.concatenate([self._blocks, np.zeros((added_count, 2), np.int64)])
        if (group_count := len(self._blocks) << _BLOCK_BITS - _GROUP_BITS) > len(self._stamps):
            self._stamps = np.concatenate([self._stamps, _create_stamps(group_count)])
        size = self._stored_size
        block_indexes = block_indexes[self._blocks[block_indexes, _RECORD_SIZE] < size]
        self._arena.prefetch(block_indexes, self._find_block_ranges)
        for index in block_indexes:
            old_start, old_size = self._blocks[index].tolist()
            start = self._arena.allocate(_BLOCK_SLOT_COUNT * size)
            block = self._get_block(start, size)
            block[:, :old_size] = self._get_block(old_start, old_size)
            _initialize_sections(block, old_size, self._stamps, index << _BLOCK_BITS, self._scratch)
            self._blocks[index] = start, size
            self._arena.release(old_start, _BLOCK_SLOT_COUNT * old_size)

    def _get_block(self, start: int, record_size: int) -> np.ndarray:
        data = self._arena.data[start : start + _BLOCK_SLOT_COUNT * record_size]
        return data.reshape(_BLOCK_SLOT_COUNT, record_size)
