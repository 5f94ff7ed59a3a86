"""The checksum of a node's local files. It detects accidental damage, and is not part of the stored format.

Each pair of words costs one multiplication, which is keyed by the pair's position. So zeroed and
misplaced pages change it as flipped bits do.

Numba's cache of a caller does not notice a change to this file.
"""

import numba
import numpy as np

from crossfeed.columnar.intrinsics import get_address, load_byte, load_word, multiply_folded

_FIRST_KEY, _KEY_STEP, _SECOND_KEY_BITS = 0x243F6A8885A308D3, 0x13198A2E03707345, 0x452821E638D01377


@numba.njit(inline="always")
def hash_word_pair(first: int, second: int, position: int) -> int:
    key = _FIRST_KEY + position * _KEY_STEP
    return multiply_folded(first ^ key, second ^ key ^ _SECOND_KEY_BITS)


@numba.njit(cache=True, nogil=True)
def compute_range_checksum(address: int, size: int, seed: int) -> int:
    """Return the int64 checksum of the `size` bytes at `address`. It reads no other byte."""
    checksum, pair_count = size, size >> 4
    for index in range(pair_count):
        pair_address = address + 16 * index
        term = hash_word_pair(load_word(pair_address), load_word(pair_address + 8), seed + index)
        checksum = 3 * checksum + term  # LLVM would vectorize a plain sum, which is much slower.
    first = second = 0
    if size >= 8:  # The last two words may overlap those before them.
        first, second = load_word(address + max(size - 16, 0)), load_word(address + size - 8)
    else:
        for index in range(size):
            first = first << 8 | load_byte(address + index)
    return checksum + hash_word_pair(first, second, seed + pair_count)


@numba.njit(cache=True, nogil=True)
def compute_checksum(data: np.ndarray, seed: int) -> int:
    """Return the int64 checksum of the contiguous array `data`."""
    return compute_range_checksum(get_address(data), data.nbytes, seed)
