"""What a shard returns for a distinct count: each group's set of words, as one binary value.

The set is a sequence of ascending *cells*. A cell has the words that share `word >> 6`, its *number*:

1. One byte. Its high five bits are the distance from the previous cell's number, or tell whether that follows
   in 2, 4 or 8 bytes. Its low three are the number of words, or 0 if there are more than seven.
2. The low six bits of each word, as a byte. For more than seven words, 8 bytes with a bit for each.

So a set takes about 2 bytes for each word if it is sparse, and 9 bytes for 64 words if it is dense.
"""

from typing import Any

import numba
import numpy as np
import pyarrow as pa
from numba.cpython.unsafe.numbers import trailing_zeros

from crossfeed.columnar.arrays import Indexes, build_array, get_offsets_and_data
from crossfeed.columnar.intrinsics import get_address, load_byte, load_word, store_word
from crossfeed.serving.scan.kernel import count_bits
from crossfeed.serving.store.words import Words

_FIRST_WIDTH_CODE = 29
_MAX_LISTED_COUNT = 7
_MAX_CELL_BYTES = 17
_MAX_SPAN_PER_CELL = 16  # With more, sorting the cells is faster than a bitmap.


def summarize_bitmaps(bitmaps: np.ndarray, first_number: int) -> pa.Array:
    """Each row of `bitmaps` has a group's cells, from `first_number` on."""
    offsets = np.zeros(len(bitmaps) + 1, np.int64)
    data = np.empty(_MAX_CELL_BYTES * np.count_nonzero(bitmaps) + 8, np.uint8)
    _encode_bitmaps(np.ascontiguousarray(bitmaps).view(np.int64), first_number, offsets, data)
    return build_array(pa.large_binary(), [offsets, data[: offsets[-1]]], None)


def summarize_words(group_count: int, groups: Indexes, words: Words) -> pa.Array:
    """`groups` ascend, and so do the `words` of each."""
    starts = np.searchsorted(groups, np.arange(group_count))
    return summarize_numbers(np.require(words, np.int64, ["C", "W"]), starts, np.zeros(group_count, np.int64))


def summarize_numbers(numbers: np.ndarray, starts: Indexes, bases: Words) -> pa.Array:
    """A group's words are its ascending `numbers`, from its element of `starts` on, less its base."""
    offsets, data = np.zeros(len(starts) + 1, np.int64), np.empty(10 * len(numbers) + 8, np.uint8)
    _encode_numbers(numbers, np.append(starts, len(numbers)), bases, offsets, data)
    return build_array(pa.large_binary(), [offsets, data[: offsets[-1]]], None)


def count_distinct_members(summaries: pa.ChunkedArray, groups: Indexes, group_count: int) -> pa.Array:
    """Return the size of each group's union. `groups` has the group of each of `summaries`."""
    chunks = [chunk.cast(pa.large_binary()) for chunk in summaries.chunks if len(chunk)]
    ranges = [np.empty((0, 2), np.int64)]
    for offsets, data in map(get_offsets_and_data, chunks):
        ranges.append(np.stack([offsets[:-1], offsets[1:]], axis=1) + data.ctypes.data)
    order, counts = np.argsort(groups, kind="stable"), np.zeros(group_count, np.int64)
    starts = np.append(0, np.cumsum(np.bincount(groups, minlength=group_count)))
    _count_unions(np.concatenate(ranges).take(order, axis=0), starts, counts)
    return pa.array(counts)


@numba.njit(inline="always")
def _write_cell(address: int, distance: int, bits: int) -> Any:
    """Return the address after the cell. Up to 7 bytes beyond it are overwritten."""
    count, code = count_bits(bits), distance
    if not 0 <= distance < _FIRST_WIDTH_CODE:
        code = _FIRST_WIDTH_CODE + (0 if 0 <= distance < 2**16 else 1 if 0 <= distance < 2**32 else 2)
    store_word(address, code << 3 | (count if count <= _MAX_LISTED_COUNT else 0))
    address += 1
    if code >= _FIRST_WIDTH_CODE:
        store_word(address, distance)
        address += 2 << (code - _FIRST_WIDTH_CODE)
    if count > _MAX_LISTED_COUNT:
        store_word(address, bits)
        return address + 8
    remaining = np.uint64(bits)
    for index in range(count):
        store_word(address + index, trailing_zeros(np.int64(remaining)))
        remaining &= remaining - np.uint64(1)
    return address + count


@numba.njit(cache=True, nogil=True)
def _encode_bitmaps(bitmaps: np.ndarray, first_number: int, offsets: np.ndarray, data: np.ndarray) -> None:
    address = get_address(data)
    for group in range(len(bitmaps)):
        previous_number = 0
        for index in range(bitmaps.shape[1]):
            if bitmaps[group, index]:
                address = _write_cell(address, first_number + index - previous_number, bitmaps[group, index])
                previous_number = first_number + index
        offsets[group + 1] = address - get_address(data)


@numba.njit(cache=True, nogil=True)
def _encode_numbers(
    numbers: np.ndarray, starts: np.ndarray, bases: np.ndarray, offsets: np.ndarray, data: np.ndarray
) -> None:
    address = get_address(data)
    for group, base in enumerate(bases):
        index, end, previous_number = starts[group], starts[group + 1], 0
        while index < end:
            number, bits = (np.int64(numbers[index]) - base) >> 6, 0
            while index < end and (np.int64(numbers[index]) - base) >> 6 == number:
                bits |= 1 << ((np.int64(numbers[index]) - base) & 63)
                index += 1
            address, previous_number = _write_cell(address, number - previous_number, bits), number
        offsets[group + 1] = address - get_address(data)


@numba.njit
def _read_cells(address: int, end: int, numbers: np.ndarray, cells: np.ndarray, count: int) -> int:
    """Append one summary's cells to the first `count`, and return the new count."""
    number = 0
    while address < end:
        distance, word_count = load_byte(address) >> 3, load_byte(address) & _MAX_LISTED_COUNT
        address += 1
        if distance >= _FIRST_WIDTH_CODE:
            width, distance = 2 << (distance - _FIRST_WIDTH_CODE), 0
            for index in range(width):
                distance |= load_byte(address + index) << 8 * index
            address += width
        bits = 0 if word_count else load_word(address)
        for index in range(word_count):
            bits |= 1 << load_byte(address + index)
        address, number = address + (word_count if word_count else 8), number + distance
        numbers[count], cells[count] = number, bits
        count += 1
    return count


@numba.njit(cache=True, nogil=True)
def _count_unions(ranges: np.ndarray, starts: np.ndarray, counts: np.ndarray) -> None:
    """`ranges` has the addresses of each summary's start and end. Those of a group begin at its `starts`."""
    numbers, cells, bitmap = np.empty(0, np.int64), np.empty(0, np.int64), np.zeros(0, np.int64)
    for group in range(len(counts)):
        max_count, count = 0, 0
        for part in range(starts[group], starts[group + 1]):
            max_count += (ranges[part, 1] - ranges[part, 0]) // 2
        if max_count > len(cells):
            numbers, cells = np.empty(2 * max_count, np.int64), np.empty(2 * max_count, np.int64)
        for part in range(starts[group], starts[group + 1]):
            count = _read_cells(ranges[part, 0], ranges[part, 1], numbers, cells, count)
        if not count:
            continue
        first_number = numbers[:count].min()
        span = numbers[:count].max() + 1 - first_number
        if span <= max(_MAX_SPAN_PER_CELL * count, 2**16):
            bitmap = bitmap if span <= len(bitmap) else np.zeros(2 * span, np.int64)
            for index in range(count):
                bitmap[numbers[index] - first_number] |= cells[index]
            for index in range(count):
                counts[group] += count_bits(bitmap[numbers[index] - first_number])
                bitmap[numbers[index] - first_number] = 0
        else:
            bits, number = 0, first_number
            for index in np.argsort(numbers[:count], kind="mergesort"):
                if numbers[index] != number:
                    counts[group] += count_bits(bits)
                    bits, number = 0, numbers[index]
                bits |= cells[index]
            counts[group] += count_bits(bits)
