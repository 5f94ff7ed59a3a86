"""Sets of words, as bitmaps or as hash tables."""

from typing import Any

import numba
import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic

from crossfeed.columnar.intrinsics import as_pointer
from crossfeed.serving.store.words import NULL_WORD


@intrinsic
def _or_atomically(typing_context: Any, pointer: Any, word: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.atomic_rmw("or", *arguments, "monotonic")

    return types.void(pointer, types.int64), generate


@numba.njit
def look_up_bits(words: Any, bit_count: int, out: Any, a: Any, first_word: int, count: int) -> None:
    for row in range(count):
        index = np.uint64(a[row]) - np.uint64(first_word)
        out[row] = index if index < np.uint64(bit_count) else np.uint64(0)
    for row in range(count):
        out[row] = (words[out[row] >> 6] >> (out[row] & 63)) & 1


@numba.njit(cache=True, nogil=True)
def add_bits(bitmap: np.ndarray, indexes: np.ndarray) -> None:
    for index in indexes:
        bitmap[index >> 6] |= 1 << (index & 63)


@numba.njit
def set_bits(address: int, a: Any, mask: Any, missing: Any, is_private: bool, count: int) -> None:
    """Most bits are set already. Threads that only read a cache line can share it."""
    words, missing_count = as_pointer(address, np.int64), 0
    for row in range(count):
        missing[row] = (a[row] & -np.int64(mask[row])) >> 6
    for row in range(count):
        missing[row] = words[missing[row]]
    for row in range(count):
        missing[row] = ~(missing[row] >> (a[row] & 63)) & mask[row]
    for row in range(count):
        is_missing, missing[missing_count] = missing[row], a[row]
        missing_count += is_missing
    for row in range(missing_count):
        if is_private:
            words[missing[row] >> 6] |= 1 << (missing[row] & 63)
        else:
            _or_atomically(as_pointer(address + 8 * (missing[row] >> 6), np.int64), 1 << (missing[row] & 63))


@numba.njit(inline="always")
def get_home(key: int, bucket_count: int) -> Any:
    return np.int64((np.uint64(key) * np.uint64(0x9E3779B97F4A7C15)) >> np.uint64(32)) & (bucket_count - 1)


@numba.njit
def _find_bucket(members: Any, bucket_count: int, word: int) -> int:
    bucket = get_home(word, bucket_count)
    while members[bucket] != NULL_WORD and members[bucket] != word:
        bucket = (bucket + 1) & (bucket_count - 1)
    return bucket


@numba.njit
def look_up_members(members: Any, bucket_count: int, out: Any, a: Any, count: int) -> None:
    """The first bucket decides for nearly all words, so only the last loop has a branch, which is rare."""
    for row in range(count):
        out[row] = get_home(a[row], bucket_count)
    for row in range(count):
        out[row] = members[out[row]]
    for row in range(count):
        result = 1 if out[row] == a[row] else 0 if out[row] == NULL_WORD else -1
        out[row] = NULL_WORD if a[row] == NULL_WORD else result
    for start in range(0, count, 64):
        undecided_rows = np.uint64(0)
        for row in range(start, min(start + 64, count)):
            undecided_rows |= np.uint64(out[row] == -1) << np.uint64(row & 63)
        while undecided_rows:
            row = start + trailing_zeros(np.int64(undecided_rows))
            out[row] = members[_find_bucket(members, bucket_count, a[row])] == a[row]
            undecided_rows &= undecided_rows - np.uint64(1)


@numba.njit(cache=True, nogil=True)
def _add_members(members: np.ndarray, words: np.ndarray) -> None:
    for word in words:
        members[_find_bucket(members, len(members), word)] = word


def build_word_set(words: np.ndarray) -> np.ndarray:
    """Return a hash table so sparse that few words collide."""
    _add_members(members := np.full(max(16 << len(words).bit_length(), 2048), NULL_WORD), words)
    return members
