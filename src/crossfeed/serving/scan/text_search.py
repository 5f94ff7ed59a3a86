"""Searches for a literal in a text column that has no dictionary, directly in the stored bytes.

The result is a column of flags that the kernel loads like a stored one. Each task computes its part.
"""

from typing import Any, NamedTuple

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, expand_ranges, get_validity
from crossfeed.columnar.intrinsics import as_pointer, get_address
from crossfeed.serving.store.delete_bitmaps import DeletedRows
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, BLOCKS_PER_SEGMENT, ColumnSegment, Encoding

_FALSE_CODE, _TRUE_CODE = 1, 2
_PADDING_SIZE = 64
_MIN_DENSE_SHARE = 0.125
_BATCH_ROW_COUNT = 128


class TextSearch(NamedTuple):
    """Whether the fact's column at `column_index` contains `needle`, which is not empty.

    Attributes:
        folds_case: Searches the lower case of the text instead. `needle` is then ASCII.
        is_prefix: With `is_suffix`, restricts where the match can be.
    """

    column_index: int
    encoding: Encoding
    needle: bytes
    folds_case: bool
    is_prefix: bool
    is_suffix: bool

    def compute_flags(self, segment: ColumnSegment, blocks: Indexes, deleted_rows: DeletedRows) -> np.ndarray:
        """Return a byte for each row: 0 for NULL, or 1 plus the result. Only live rows of `blocks` count."""
        blocks = blocks[blocks // BLOCKS_PER_SEGMENT == segment.number]
        starts = blocks % BLOCKS_PER_SEGMENT * BLOCK_ROW_COUNT
        ends = np.minimum(starts + BLOCK_ROW_COUNT, segment.row_count)
        flags, chunk = (
            np.zeros(segment.row_count + _PADDING_SIZE, np.uint8),
            segment.chunks[self.column_index],
        )
        array, pages = chunk.buffer.load_array()[0], deleted_rows.pages[deleted_rows.page_table[blocks]]
        is_dense = np.bitwise_count(~pages.view(np.uint64)).sum() >= _MIN_DENSE_SHARE * (ends - starts).sum()
        if is_dense and array.type in (pa.string(), pa.large_string()):
            self._search_ranges(array, starts, ends, flags)
            return flags
        is_live = np.unpackbits(~pages, bitorder="little").view(np.bool_)
        positions = expand_ranges(starts, np.full(len(starts), BLOCK_ROW_COUNT))[is_live]
        if len(positions := positions[positions < segment.row_count]):
            values, results = self.encoding.decode_values(chunk.read_values(positions)), flags.copy()
            self._search_ranges(values, np.array([0]), np.array([len(values)]), results)
            flags[positions] = results[: len(positions)]
        return flags

    def _search_ranges(self, array: pa.Array, starts: Indexes, ends: Indexes, flags: np.ndarray) -> None:
        _, offset_buffer, data = array.buffers()
        width = 8 if array.type == pa.large_string() else 4
        offsets = (offset_buffer.address + width * array.offset, width)
        needle, options = (
            np.array(list(self.needle), np.uint8),
            (self.folds_case, self.is_prefix, self.is_suffix),
        )
        search_ranges(offsets, data.address if data else 0, starts, ends, needle, options, flags)
        if array.null_count:
            flags[: len(array)] *= get_validity(array)


@numba.njit(inline="always")
def _get_offset(offsets: tuple[int, int], row: int) -> Any:
    address, width = offsets
    return as_pointer(address, np.int64)[row] if width == 8 else np.int64(as_pointer(address, np.int32)[row])


@numba.njit
def _match_at(data: Any, index: int, end: int, needle: np.ndarray, folds_case: bool) -> int:
    """Return the end of a match that starts at `index`, or -1.

    Besides ASCII, only U+0130 and the Kelvin sign have a lower case in ASCII.
    """
    for expected in needle:
        if index >= end:
            return -1
        byte, length = data[index], 1
        if folds_case:
            if byte == 0xC4 and data[index + 1] == 0xB0:
                byte, length = ord("i"), 2
            elif byte == 0xE2 and data[index + 1] == 0x84 and data[index + 2] == 0xAA:
                byte, length = ord("k"), 3
            elif ord("A") <= byte <= ord("Z"):
                byte += ord("a") - ord("A")
        if byte != expected:
            return -1
        index += length
    return index


@numba.njit
def _match_row(data: Any, start: int, end: int, needle: np.ndarray, options: tuple[bool, bool, bool]) -> bool:
    folds_case, is_prefix, is_suffix = options
    first = max(start, end - 3 * len(needle)) if is_suffix and not is_prefix else start
    for index in range(first, start + 1 if is_prefix else end):
        match_end = _match_at(data, index, end, needle, folds_case)
        if match_end == end or (match_end >= 0 and not is_suffix):
            return True
    return False


@numba.njit
def _mark_candidates(address: int, length: int, needle: np.ndarray, marks: Any) -> bool:
    """Mark where the first, middle and last bytes match in any case. Return whether all are ASCII."""
    middle, last = len(needle) // 2, len(needle) - 1
    firsts, middles = as_pointer(address, np.uint8), as_pointer(address + middle, np.uint8)
    lasts, case_bit = as_pointer(address + last, np.uint8), np.uint8(32)
    x, y, z, high_bits = needle[0], needle[middle], needle[last], np.uint8(0)
    for index in range(length - last):
        differences = np.uint8((firsts[index] ^ x) | (middles[index] ^ y) | (lasts[index] ^ z) | case_bit)
        marks[index] = np.uint8(differences == case_bit)
        high_bits = np.uint8(high_bits | firsts[index])
    for index in range(max(length - last, 0), length):
        marks[index], high_bits = 0, np.uint8(high_bits | firsts[index])
    return bool(high_bits < 128)


@numba.njit
def _has_special_capital(data: Any, length: int) -> bool:
    count = 0
    for index in range(length - 1):
        byte, successor = data[index], data[index + 1]
        count += ((byte == 0xC4) & (successor == 0xB0)) | ((byte == 0x84) & (successor == 0xAA))
    return count > 0


@numba.njit(cache=True, nogil=True)
def search_ranges(
    offsets: tuple[int, int],
    data_address: int,
    starts: np.ndarray,
    ends: np.ndarray,
    needle: np.ndarray,
    options: tuple[bool, bool, bool],
    flags: np.ndarray,
) -> None:
    """Set `flags` in the ranges of rows. `offsets` are an address and the width of an element."""
    data, marks = as_pointer(data_address, np.uint8), np.empty(0, np.uint8)
    folds_case, is_prefix, is_suffix = options
    for range_index, range_end in enumerate(ends):
        for row in range(starts[range_index], range_end, _BATCH_ROW_COUNT):
            end_row = min(row + _BATCH_ROW_COUNT, range_end)
            first = _get_offset(offsets, row)
            length, is_by_row = _get_offset(offsets, end_row) - first, is_prefix or is_suffix
            if not is_by_row:
                if len(marks) < length + 8:
                    marks = np.empty(2 * length + 8, np.uint8)
                is_ascii = _mark_candidates(
                    data_address + first, length, needle, as_pointer(get_address(marks), np.uint8)
                )
                is_by_row = (
                    folds_case
                    and not is_ascii
                    and _has_special_capital(as_pointer(data_address + first, np.uint8), length)
                )
            if is_by_row:
                for index in range(row, end_row):
                    start, end = _get_offset(offsets, index), _get_offset(offsets, index + 1)
                    flags[index] = _FALSE_CODE + _match_row(data, start, end, needle, options)
                continue
            flags[row:end_row], marks[length : length + 8] = _FALSE_CODE, 0
            words, current_row = as_pointer(get_address(marks), np.int64), row
            for word_index in range((length + 7) // 8):
                for index in range(8 * word_index, 8 * word_index + 8 if words[word_index] else 0):
                    if marks[index]:
                        while _get_offset(offsets, current_row + 1) <= first + index:
                            current_row += 1
                        end = _get_offset(offsets, current_row + 1)
                        if _match_at(data, first + index, end, needle, folds_case) >= 0:
                            flags[current_row] = _TRUE_CODE
