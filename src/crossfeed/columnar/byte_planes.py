"""A reversible transform that makes Arrow data several times smaller before it is compressed.

Most of an Arrow stream is 64-bit words with few varying bytes: ids, string offsets, decimals. The transform
needs no schema. For each block of words it subtracts their minimum, or takes their differences and subtracts
the minimum of those, and keeps the bytes that are not zero throughout. Byte k of every word goes to plane k,
so similar bytes are adjacent. Blocks that would not shrink, such as text, stay as they are.

The output is the size of the input, a header per block, the planes, and the unchanged bytes. It is part of
the stored format.
"""

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import view_buffer
from crossfeed.columnar.intrinsics import get_address, load_word, store_word

_BLOCK_LENGTH = 128
_BLOCK_SIZE = 8 * _BLOCK_LENGTH
_PLANE_COUNT = 6
# A header is three words: flags, the minimum and, for differences, the first word.
_HEADER_LENGTH = 3
_WIDTH_MASK, _IS_UNCHANGED, _HAS_DIFFERENCES = 7, 8, 16
_HAS_WIDE_VALUES = 32  # Every second word only extends the sign of a 128-bit decimal, and is left out.


@numba.njit(inline="always")
def _count_bytes(word: int) -> int:
    count = 0
    while count < 8 and word >> 8 * count:
        count += 1
    return count


@numba.njit(cache=True, nogil=True)
def _choose_headers(words: np.ndarray, headers: np.ndarray, values: np.ndarray) -> None:
    for block in range(len(words)):
        extension_bits = 0
        for index in range(_BLOCK_LENGTH // 2):
            extension_bits |= words[block, 2 * index + 1] ^ (words[block, 2 * index] >> 63)
        if extension_bits:
            flags, length = 0, _BLOCK_LENGTH
            for index in range(_BLOCK_LENGTH):
                values[index] = words[block, index]
        else:
            flags, length = _HAS_WIDE_VALUES, _BLOCK_LENGTH // 2
            for index in range(_BLOCK_LENGTH // 2):
                values[index] = words[block, 2 * index]
        low = high = values[0]
        low_difference = high_difference = values[1] - values[0]
        for index in range(length - 1):
            value, difference = values[index + 1], values[index + 1] - values[index]
            low, high = min(low, value), max(high, value)
            low_difference, high_difference = (
                min(low_difference, difference),
                max(high_difference, difference),
            )
        width, difference_width = _count_bytes(high - low), _count_bytes(high_difference - low_difference)
        if min(width, difference_width) > _PLANE_COUNT:
            headers[0, block] = _IS_UNCHANGED
        elif difference_width < width or (difference_width == width and low_difference >= 0):
            headers[0, block], headers[1, block] = flags | _HAS_DIFFERENCES | difference_width, low_difference
            headers[2, block] = values[0]
        else:
            headers[0, block], headers[1, block] = flags | width, low


@numba.njit(cache=True, nogil=True)
def _locate_planes(headers: np.ndarray, offsets: np.ndarray) -> int:
    """Set the zeroed `offsets` of each plane and of the unchanged blocks, and return where those end."""
    for flags in headers[0]:
        offsets[_PLANE_COUNT] += _BLOCK_SIZE if flags & _IS_UNCHANGED else 0
        for plane in range(flags & _WIDTH_MASK):
            offsets[plane] += _BLOCK_LENGTH // 2 if flags & _HAS_WIDE_VALUES else _BLOCK_LENGTH
    end = 8 + headers.nbytes
    for plane in range(len(offsets)):
        offsets[plane], end = end, end + offsets[plane]
    return end


@numba.njit(cache=True, nogil=True)
def _write_planes(
    words: np.ndarray, headers: np.ndarray, offsets: np.ndarray, values: np.ndarray, output: np.ndarray
) -> None:
    for block in range(len(words)):
        flags, low = headers[0, block], headers[1, block]
        if flags & _IS_UNCHANGED:
            address = get_address(output) + offsets[_PLANE_COUNT]
            for index in range(_BLOCK_LENGTH):
                store_word(address + 8 * index, words[block, index])
            offsets[_PLANE_COUNT] += _BLOCK_SIZE
            continue
        step, length = (2, _BLOCK_LENGTH // 2) if flags & _HAS_WIDE_VALUES else (1, _BLOCK_LENGTH)
        previous, mask = words[block, 0] - low, -1 if flags & _HAS_DIFFERENCES else 0
        for index in range(length if flags & _WIDTH_MASK else 0):
            word = words[block, np.uint64(step * index)]
            values[index], previous = word - (previous & mask) - low, word
        for plane in range(flags & _WIDTH_MASK):
            target = output[offsets[plane] :]
            for index in range(length):
                target[index] = values[index] >> 8 * plane
            offsets[plane] += length


@numba.njit(cache=True, nogil=True)
def _read_planes(
    data: np.ndarray, headers: np.ndarray, offsets: np.ndarray, values: np.ndarray, words: np.ndarray
) -> None:
    for block in range(len(words)):
        flags, low = headers[0, block], headers[1, block]
        if flags & _IS_UNCHANGED:
            address = get_address(data) + offsets[_PLANE_COUNT]
            for index in range(_BLOCK_LENGTH):
                words[block, index] = load_word(address + 8 * index)
            offsets[_PLANE_COUNT] += _BLOCK_SIZE
            continue
        target = values[: _BLOCK_LENGTH // 2] if flags & _HAS_WIDE_VALUES else words[block]
        for index in range(len(target)):
            target[index] = low
        for plane in range(flags & _WIDTH_MASK):
            source = data[offsets[plane] :]
            for index in range(len(target)):
                target[index] += np.int64(source[index]) << 8 * plane
            offsets[plane] += len(target)
        if flags & _HAS_DIFFERENCES:
            total = headers[2, block] - low
            for index in range(len(target)):
                total = target[index] = total + target[index]
        if flags & _HAS_WIDE_VALUES:
            for index in range(_BLOCK_LENGTH // 2):
                words[block, 2 * index], words[block, 2 * index + 1] = values[index], values[index] >> 63


def _view_blocks(data: np.ndarray) -> np.ndarray:
    return data[: len(data) & -_BLOCK_SIZE].view(np.int64).reshape(-1, _BLOCK_LENGTH)


def _view_bytes(buffer: pa.Buffer) -> np.ndarray:
    return view_buffer(buffer, np.dtype(np.uint8), 0, buffer.size)


def split_planes(stream: pa.Buffer) -> np.ndarray:
    """Return the transformed bytes of `stream`."""
    data = _view_bytes(stream)
    words, values = _view_blocks(data), np.empty(_BLOCK_LENGTH, np.int64)
    headers, offsets = np.zeros((_HEADER_LENGTH, len(words)), np.int64), np.zeros(_PLANE_COUNT + 1, np.int64)
    _choose_headers(words, headers, values)
    end = _locate_planes(headers, offsets)
    output = np.empty(end + len(data) - words.nbytes, np.uint8)
    prefix = output[: 8 + headers.nbytes].view(np.int64)
    prefix[0], prefix[1:] = len(data), headers.ravel()
    _write_planes(words, headers, offsets, values, output)
    output[end:] = data[words.nbytes :]
    return output


def join_planes(transformed: pa.Buffer) -> pa.Buffer:
    """The inverse of `split_planes`. It does not validate its input, so verify a checksum first."""
    data = _view_bytes(transformed)
    output = np.empty(int.from_bytes(data[:8].data, "little"), np.uint8)
    words, offsets = _view_blocks(output), np.zeros(_PLANE_COUNT + 1, np.int64)
    headers = data[8 : 8 + 8 * _HEADER_LENGTH * len(words)].view(np.int64).reshape(_HEADER_LENGTH, -1).copy()
    output[words.nbytes :] = data[_locate_planes(headers, offsets) :]
    _read_planes(data, headers, offsets, np.empty(_BLOCK_LENGTH, np.int64), words)
    return pa.py_buffer(output)
