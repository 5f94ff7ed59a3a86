"""The positions of a block's selected rows, and their mask."""

from typing import Any

import numba
import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic

from crossfeed.columnar.intrinsics import as_pointer, store_word
from crossfeed.serving.store.delete_bitmaps import PAGE_SIZE
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT

BYTES_BY_BITS = (1 - np.unpackbits(np.arange(256, dtype=np.uint8), bitorder="little")).view(np.int64)
_SET_BIT_INDEXES = np.argsort(BYTES_BY_BITS.view(np.uint8).reshape(256, 8), kind="stable")
_POSITION_WORDS_BY_BITS = _SET_BIT_INDEXES.astype(np.uint16).view(np.int64)
_POSITION_WORD_STEP = 0x0008000800080008
_COUNTS_BY_BITS = np.bitwise_count(np.arange(256))
_BYTES_TO_BITS_FACTOR = 0x0102040810204080  # Moves the low bit of each byte to the highest byte.
_MAX_SPARSE_ROW_COUNT = BLOCK_ROW_COUNT // 4


@intrinsic
def count_bits(typing_context: Any, word: Any) -> Any:
    return types.int64(types.int64), lambda context, builder, signature, arguments: builder.ctpop(*arguments)


@numba.njit
def list_live_rows(page: Any, positions: Any, mask: Any, count: int) -> int:
    """If few of `count` rows are live in `page`, select those and return their number. Else return -1."""
    live_count = 0
    for index in range(PAGE_SIZE // 8):
        live_count += count_bits(~page[index])
    if live_count > _MAX_SPARSE_ROW_COUNT:
        return -1
    live_count = 0
    for index in range(PAGE_SIZE // 8):
        bits = ~page[index]
        while bits:
            row = 64 * index + trailing_zeros(bits)
            positions[live_count], mask[live_count] = row, 1
            live_count += row < count
            bits &= bits - 1
    return live_count


@numba.njit
def compact_rows(
    mask_address: int, positions_address: int, is_dense: bool, scratch_address: int, count: int
) -> int:
    mask, mask_words = as_pointer(mask_address, np.uint8), as_pointer(mask_address, np.uint64)
    address, kept_count = positions_address if is_dense else scratch_address, 0
    positions, rows = as_pointer(positions_address, np.uint16), as_pointer(address, np.uint16)
    for row in range(count, count + 8):
        mask[row] = 0
    for index in range((count + 7) >> 3):
        bits = (mask_words[index] * np.uint64(_BYTES_TO_BITS_FACTOR)) >> np.uint64(56)
        for half in range(2):
            word = _POSITION_WORDS_BY_BITS[bits, half] + index * _POSITION_WORD_STEP
            store_word(address + 2 * kept_count + 8 * half, word)
        kept_count += _COUNTS_BY_BITS[bits]
    for row in range(0 if is_dense else kept_count):
        positions[row] = positions[rows[row]]
    for row in range(kept_count):
        mask[row] = 1
    return kept_count
