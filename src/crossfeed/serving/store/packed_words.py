"""Words, each stored as its difference from a base, in as few bytes as their range needs.

A *descriptor* starts with the address, the width in bytes and the base. Below 8 bytes, 0 is NULL. If the
width is negative, each block has its own base, which is 1 below its least word, and the descriptor's third
element is the address of the *zones*: the least and the greatest word of each block, NULLs apart.

Numba's cache does not notice that other files' kernels inline these. Delete `__pycache__` after an edit.
"""

from collections.abc import Sequence
from typing import Any

import numba
import numpy as np

from crossfeed.columnar.intrinsics import as_pointer, get_address, load_word, store_word
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

BLOCK_ROW_COUNT = 1024
SCANNED_WIDTHS = (1, 2, 4, 5, 6, 8)
"""Only powers of two have vector loads, and the columns that would fit 3 bytes are those that queries sum."""
ALL_WIDTHS = range(1, 9)


@numba.njit(cache=True, nogil=True)
def compute_zones(words: np.ndarray, zones: np.ndarray) -> bool:
    """Return whether there is a NULL."""
    null_count = 0
    for block in range(len(zones)):
        minimum, maximum = MAX_WORD, NULL_WORD
        block_words = words[block * BLOCK_ROW_COUNT : (block + 1) * BLOCK_ROW_COUNT]
        for row in range(len(block_words)):
            word = block_words[row]
            null_count += word == NULL_WORD
            minimum, maximum = min(minimum, MAX_WORD if word == NULL_WORD else word), max(maximum, word)
        zones[block, 0], zones[block, 1] = minimum, maximum
    return null_count > 0


@numba.njit(cache=True)
def summarize_zones(zones: np.ndarray) -> tuple[int, int, Any]:
    """Return the least word, the greatest word, and the greatest difference within a block."""
    minimum, maximum, difference = MAX_WORD, NULL_WORD, np.uint64(0)
    for low, high in zones:
        if low <= high:
            minimum, maximum = min(minimum, low), max(maximum, high)
            difference = max(difference, np.uint64(high) - np.uint64(low))
    return minimum, maximum, difference


def choose_width(zones: np.ndarray, widths: Sequence[int]) -> int:
    """Return the least of `widths` that suffices, negated if it takes a base for each block."""
    minimum, maximum, block_difference = summarize_zones(zones)
    width, block_width = (
        next((width for width in widths if difference + 1 < 256**width), 8)
        for difference in (maximum - minimum, block_difference)
    )
    return width if width == block_width else -block_width


@numba.njit(inline="always")
def _get_block_base(width: int, base: int, start: int) -> int:
    return base if width > 0 else load_word(base + 16 * (start // BLOCK_ROW_COUNT)) - 1


@numba.njit(cache=True, nogil=True)
def pack_words(words: np.ndarray, width: int, base: int, packed: np.ndarray) -> None:
    """`packed` needs 7 spare bytes, since each value is written and read as 8."""
    step = abs(width)
    null_code = NULL_WORD if step == 8 else 0
    for start in range(0, len(words), BLOCK_ROW_COUNT):
        block_base, address = _get_block_base(width, base, start), get_address(packed) + start * step
        block_words = words[start : start + BLOCK_ROW_COUNT]
        for row in range(len(block_words)):
            word = block_words[row]
            store_word(address + row * step, null_code if word == NULL_WORD else word - block_base)


@numba.njit
def _unpack(
    packed: Any, base: int, null_code: int, positions: Any, is_dense: bool, out: Any, count: int
) -> None:
    if is_dense:
        for row in range(count):
            code = np.int64(packed[row])
            out[row] = NULL_WORD if code == null_code else code + base
    else:
        for row in range(count):
            out[row] = packed[positions[row]]
        for row in range(count if base or not null_code else 0):  # A separate loop is vectorized.
            out[row] = NULL_WORD if out[row] == null_code else out[row] + base


@numba.njit
def unpack_block(descriptor: Any, start: int, positions: Any, is_dense: bool, out: Any, count: int) -> None:
    """Read `count` words from `start` on if `is_dense`, and otherwise those at `start + positions`."""
    width, base = abs(descriptor[1]), _get_block_base(descriptor[1], descriptor[2], start)
    address = descriptor[0] + start * width
    if width == 1:
        _unpack(as_pointer(address, np.uint8), base, 0, positions, is_dense, out, count)
    elif width == 2:
        _unpack(as_pointer(address, np.uint16), base, 0, positions, is_dense, out, count)
    elif width == 4:
        _unpack(as_pointer(address, np.uint32), base, 0, positions, is_dense, out, count)
    elif width == 8:
        _unpack(as_pointer(address, np.int64), base, NULL_WORD, positions, is_dense, out, count)
    else:
        mask = (1 << 8 * width) - 1
        for row in range(count):
            code = load_word(address + width * (row if is_dense else positions[row])) & mask
            out[row] = NULL_WORD if code == 0 else code + base


@numba.njit(cache=True, nogil=True)
def unpack_words(address: int, width: int, base: int, is_dense: bool, words: np.ndarray) -> None:
    """Fill `words` with the first ones if `is_dense`, and otherwise replace each position by its word."""
    index = 0
    while index < len(words):
        out = as_pointer(get_address(words) + 8 * index, np.int64)
        start, count = index, min(len(words) - index, BLOCK_ROW_COUNT)
        if not is_dense:
            start, count = out[0] & -BLOCK_ROW_COUNT, 0
            while index + count < len(words) and out[count] & -BLOCK_ROW_COUNT == start:
                out[count] -= start
                count += 1
        unpack_block((address, width, base), start, out, is_dense, out, count)
        index += count
