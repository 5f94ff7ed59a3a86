"""The 64-bit hash of key columns.

The hash decides a row's partition, so it is part of the stored format and must never change.
"""

from collections.abc import Sequence

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arrays import (
    Indexes,
    assign_group_ids,
    compare_arrays,
    get_offsets_and_data,
    get_validity,
    get_values,
    is_variable_width,
    normalize_key,
)
from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line, swap_bytes
from crossfeed.model.partitions import PARTITION_BITS

Hashes = NDArray[np.uint64]


@numba.njit(cache=True, nogil=True)
def _mix(state: np.uint64, word: np.uint64) -> np.uint64:
    """One SplitMix64 round. For a given `state` it maps distinct words to distinct hashes."""
    value = state + word + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@numba.njit(cache=True, nogil=True)
def _mix_words(hashes: np.ndarray, words: np.ndarray) -> None:
    """`words` has one or two words for each row."""
    if len(words) == len(hashes):
        for row in range(len(hashes)):
            hashes[row] = _mix(hashes[row], words[row])
    else:
        for row in range(len(hashes)):
            hashes[row] = _mix(_mix(hashes[row], words[2 * row]), words[2 * row + 1])


@numba.njit(cache=True, nogil=True)
def _mix_strings(hashes: np.ndarray, offsets: np.ndarray, data: np.ndarray) -> None:
    for row in range(len(hashes)):
        end = offsets[row + 1]
        state = _mix(hashes[row], np.uint64(end - offsets[row]))
        for start in range(offsets[row], end, 8):
            if start + 8 <= len(data):
                excess_bit_count = np.uint64(8 * max(start + 8 - end, 0))
                word = swap_bytes(load_word(get_address(data) + start)) >> excess_bit_count
            else:
                word = np.uint64(0)
                for index in range(start, end):
                    word = (word << np.uint64(8)) | np.uint64(data[index])
            state = _mix(state, word)
        hashes[row] = state


def hash_columns(columns: Sequence[pa.Array]) -> Hashes:
    """Return the hash of each row of `columns`. Equal keys hash equally, whatever their integer width."""
    hashes = np.zeros(len(columns[0]), np.uint64)
    if len(hashes) == 0:
        return hashes
    for column in map(normalize_key, columns):
        if is_variable_width(column.type):
            _mix_strings(hashes, *get_offsets_and_data(column))
        else:
            words = get_values(column)
            if words.itemsize != 8:
                words = words.astype(np.uint64) if words.itemsize < 8 else words.view(np.uint64)
                words.setflags(write=False)
            _mix_words(hashes, words)
        if column.null_count:
            hashes[~get_validity(column)] = 0
    return hashes


@numba.njit(cache=True, nogil=True)
def _group_hashes(
    hashes: np.ndarray, buckets: np.ndarray, group_ids: np.ndarray, first_rows: np.ndarray
) -> int:
    """A bucket of the linear-probing table holds 1 + the first row of a hash, or 0."""
    mask, group_count = len(buckets) - 1, 0
    for row in range(len(hashes)):
        prefetch_line(get_address(buckets) + 4 * (np.int64(hashes[min(row + 16, len(hashes) - 1)]) & mask))
        bucket = np.int64(hashes[row]) & mask
        while buckets[bucket] and hashes[buckets[bucket] - 1] != hashes[row]:
            bucket = (bucket + 1) & mask
        if buckets[bucket]:
            first_rows[row] = buckets[bucket] - 1
            group_ids[row] = group_ids[first_rows[row]]
        else:
            buckets[bucket], first_rows[row], group_ids[row] = row + 1, row, group_count
            group_count += 1
    return group_count


def _hash_nullable_columns(columns: Sequence[pa.Array]) -> Hashes:
    """In `hash_columns`, a NULL discards the earlier columns, so that such rows would collide."""
    nullable = [pa.array(hash_columns([column])) for column in columns if column.null_count]
    return hash_columns([*(column for column in columns if not column.null_count), *nullable])


def assign_group_ids_by_hash(columns: Sequence[pa.Array]) -> tuple[Indexes, int]:
    """Like `assign_group_ids`, and several times faster unless the hashes of two distinct rows collide."""
    hashes = _hash_nullable_columns(columns)
    group_ids, first_rows = np.empty((2, len(hashes)), np.int64)
    buckets = np.zeros(4 << len(hashes).bit_length(), np.int32)
    group_count = _group_hashes(hashes, buckets, group_ids, first_rows)
    if group_count == len(hashes) or all(
        compare_arrays(column, column, first_rows).all() for column in map(normalize_key, columns)
    ):
        return group_ids, group_count
    return assign_group_ids(columns)


def compute_partitions(columns: Sequence[pa.Array]) -> NDArray[np.uint16]:
    """Return each row's partition: the top bits of its hash, since indexes use the bottom bits."""
    return (hash_columns(columns) >> np.uint64(64 - PARTITION_BITS)).astype(np.uint16)
