"""Checksums of a node's local files. They detect accidental damage, and are not part of the stored format.

Each pair of words costs one multiplication, which is keyed by the pair's position. So zeroed and misplaced
bytes change a checksum as flipped bits do. Numba's cache of a caller does not notice a change here.
"""

import hashlib
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from crossfeed.columnar.intrinsics import get_address, load_byte, load_word, multiply_folded

LINE_SIZE = 64

_LINE_KEYS = np.frombuffer(hashlib.sha512().digest(), np.int32).reshape(2, 8).tolist()
_FIRST_KEY, _KEY_STEP, _SECOND_KEY_BITS = 0x243F6A8885A308D3, 0x13198A2E03707345, 0x452821E638D01377


@numba.njit(inline="always")
def _hash_word_pair(first: int, second: int, position: int) -> int:
    key = _FIRST_KEY + position * _KEY_STEP
    return multiply_folded(first ^ key, second ^ key ^ _SECOND_KEY_BITS)


@numba.njit(cache=True, nogil=True)
def compute_range_checksum(address: int, size: int, seed: int) -> int:
    """Return the int64 checksum of the `size` bytes at `address`. It reads no other byte."""
    checksum, pair_count = size, size >> 4
    for index in range(pair_count):
        pair_address = address + 16 * index
        term = _hash_word_pair(load_word(pair_address), load_word(pair_address + 8), seed + index)
        checksum = 3 * checksum + term  # LLVM would vectorize a plain sum, which is much slower.
    first = second = 0
    if size >= 8:  # The last two words may overlap those before them.
        first, second = load_word(address + max(size - 16, 0)), load_word(address + size - 8)
    else:
        for index in range(size):
            first = first << 8 | load_byte(address + index)
    return checksum + _hash_word_pair(first, second, seed + pair_count)


@numba.njit(cache=True, nogil=True)
def compute_checksum(data: np.ndarray, seed: int) -> int:
    """Return the int64 checksum of the contiguous array `data`."""
    return compute_range_checksum(get_address(data), data.nbytes, seed)


def allocate_lines(row_count: int, word_count: int) -> np.ndarray:
    """Return an int64 matrix for the targets of `copy_line`, aligned so that each fills one cache line."""
    words = np.empty(row_count * word_count + LINE_SIZE // 8, np.int64)
    return words[-words.ctypes.data % LINE_SIZE // 8 :][: row_count * word_count].reshape(row_count, -1)


@intrinsic
def _copy_and_multiply(typing_context: Any, source: Any, target: Any, size: Any) -> Any:
    """The copy of `copy_line`, in two vectors. Returns the NH hash: a sum of products of 32-bit words."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, target, size = arguments
        word = size.type
        as_bytes, as_halves, as_words = (ir.VectorType(ir.IntType(bits), 256 // bits) for bits in (8, 32, 64))
        sizes = builder.insert_element(as_bytes(None), builder.trunc(size, as_bytes.element), word(0))
        sizes = builder.shuffle_vector(sizes, sizes, ir.VectorType(as_halves.element, 32)(None))
        sums = as_words(None)
        for start, keys in zip((0, 32), _LINE_KEYS, strict=True):
            offset = builder.select(builder.icmp_signed(">", size, word(start)), word(start), word(0))
            data = builder.load(builder.inttoptr(builder.add(source, offset), as_bytes.as_pointer()), align=1)
            is_used = builder.icmp_signed(">", sizes, as_bytes(list(range(start, start + 32))))
            data = builder.select(is_used, data, as_bytes(None))
            builder.store(data, builder.inttoptr(builder.add(target, word(start)), as_bytes.as_pointer()), 1)
            pairs = builder.bitcast(builder.add(builder.bitcast(data, as_halves), as_halves(keys)), as_words)
            lows, highs = (
                builder.and_(pairs, as_words([2**32 - 1] * 4)),
                builder.lshr(pairs, as_words([32] * 4)),
            )
            sums = builder.add(sums, builder.mul(lows, highs))
        add_lanes = cgutils.get_or_insert_function(
            builder.module, ir.FunctionType(word, [as_words]), "llvm.vector.reduce.add.v4i64"
        )
        return builder.call(add_lanes, [sums])

    return types.int64(types.int64, types.int64, types.int64), generate


@numba.njit(inline="always")
def copy_line(source: int, target: int, size: int) -> int:
    """Copy `size` bytes between two addresses, zero-extended to `LINE_SIZE`.

    Returns the 32-bit checksum of the copy. Reads up to 32 bytes beyond `size`.
    """
    return _copy_and_multiply(source, target, size) * _FIRST_KEY >> 32 & 0xFFFFFFFF
