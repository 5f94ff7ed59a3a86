"""The address of each live fact row by its key, at 5.6 to 7.1 bytes a row.

It is a cuckoo hash table. A bucket has four entries, each a nonzero 8-bit *tag* of the key's hash and a
32-bit address. Keys are compared in the segments, so a result is exact. An entry is in one of two buckets,
of which each follows from the other and the tag, so moving it needs no key. Growing does, and so builds the
table again from the segments. The table is split into *stripes* by hash, which threads fill concurrently.
"""

import math
import threading
from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.hashing import hash_columns
from crossfeed.columnar.intrinsics import as_pointer, get_address, prefetch_line
from crossfeed.serving.store.dictionary import grow_array
from crossfeed.serving.store.packed_words import BLOCK_ROW_COUNT, unpack_block
from crossfeed.serving.store.segments import MAX_SEGMENT_ROW_COUNT, ColumnSegment, WordChunk
from crossfeed.serving.store.words import Words

_ENTRY_COUNT = 4
_BUCKET_SIZE = 5 * _ENTRY_COUNT
_STRIPE_COUNT = 16
_INITIAL_LOAD, _MAX_LOAD = 0.7, 0.9
_MAX_MOVE_COUNT = 500
_PREFETCH_DISTANCE = 16


def hash_row_keys(keys: Sequence[Words]) -> Indexes:
    return hash_columns([pa.array(words) for words in keys]).view(np.int64)


@numba.njit(inline="always")
def _get_other_index(index: int, tag: int, bucket_count: int) -> int:
    other = (((tag * 0x9E3779B1) & 0xFFFFFFFF) * bucket_count >> 32) - index
    return other + bucket_count if other < 0 else other


@numba.njit(inline="always")
def _locate_hash(table_address: int, bucket_count: int, key_hash: int) -> tuple[int, int, int]:
    """Return the tag, the stripe's address, and the index of the first bucket in the stripe."""
    stripe = table_address + (key_hash & (_STRIPE_COUNT - 1)) * bucket_count * _BUCKET_SIZE
    return max((key_hash >> 8) & 0xFF, 1), stripe, ((key_hash >> 32) & 0xFFFFFFFF) * bucket_count >> 32


@numba.njit(inline="always")
def _get_buckets(table_address: int, bucket_count: int, key_hash: int) -> tuple[int, tuple[int, int]]:
    """Return the tag, and the addresses of both buckets."""
    tag, stripe, index = _locate_hash(table_address, bucket_count, key_hash)
    other = _get_other_index(index, tag, bucket_count)
    return tag, (stripe + index * _BUCKET_SIZE, stripe + other * _BUCKET_SIZE)


@numba.njit(inline="always")
def _prefetch_buckets(table_address: int, bucket_count: int, key_hash: int) -> None:
    for bucket in _get_buckets(table_address, bucket_count, key_hash)[1]:
        prefetch_line(bucket)
        prefetch_line(bucket + _BUCKET_SIZE - 1)


@numba.njit(inline="always")
def _view_bucket(bucket: int) -> tuple[Any, Any]:
    """Return pointers to the tags and to the addresses."""
    return as_pointer(bucket, np.uint8), as_pointer(bucket + _ENTRY_COUNT, np.uint32)


@numba.njit(inline="always")
def _count_entries(bucket: int) -> Any:
    """The entries of a bucket come before its free space."""
    tags = as_pointer(bucket, np.uint8)
    return np.int64(tags[0] > 0) + np.int64(tags[1] > 0) + np.int64(tags[2] > 0) + np.int64(tags[3] > 0)


@numba.njit(cache=True, nogil=True)
def _insert_entries(table: np.ndarray, hashes: np.ndarray, addresses: np.ndarray) -> bool:
    start, bucket_count = get_address(table), table.shape[1]
    for row in range(len(hashes)):
        _prefetch_buckets(start, bucket_count, hashes[min(row + _PREFETCH_DISTANCE, len(hashes) - 1)])
        tag, stripe, index = _locate_hash(start, bucket_count, hashes[row])
        other, address, move_count = _get_other_index(index, tag, bucket_count), addresses[row], 0
        is_other_emptier = _count_entries(stripe + other * _BUCKET_SIZE) < _count_entries(
            stripe + index * _BUCKET_SIZE
        )
        index += (other - index) * is_other_emptier
        while _count_entries(stripe + index * _BUCKET_SIZE) == _ENTRY_COUNT:
            move_count += 1
            if move_count > _MAX_MOVE_COUNT:
                return False
            tags, stored = _view_bucket(stripe + index * _BUCKET_SIZE)
            entry = ((address + move_count) * 0x61C88647 >> 20) % _ENTRY_COUNT
            tags[entry], tag = tag, np.int64(tags[entry])
            stored[entry], address = address, np.int64(stored[entry])
            index = _get_other_index(index, tag, bucket_count)
        tags, stored = _view_bucket(stripe + index * _BUCKET_SIZE)
        entry = _count_entries(stripe + index * _BUCKET_SIZE)
        tags[entry], stored[entry] = tag, address
    return True


@numba.njit(cache=True, nogil=True)
def _replace_addresses(table: np.ndarray, hashes: np.ndarray, old: np.ndarray, new: np.ndarray) -> None:
    start, bucket_count = get_address(table), table.shape[1]
    for row in range(len(hashes)):
        _prefetch_buckets(start, bucket_count, hashes[min(row + _PREFETCH_DISTANCE, len(hashes) - 1)])
        old_address, difference = old[row], old[row] ^ new[row]
        for bucket in _get_buckets(start, bucket_count, hashes[row])[1]:
            stored = _view_bucket(bucket)[1]
            for entry in range(_ENTRY_COUNT):
                stored[entry] ^= difference * (stored[entry] == old_address)


@numba.njit
def _has_key(descriptors_address: int, address: int, key: Any, key_count: int, scratch: Any) -> bool:
    number, position = divmod(address, MAX_SEGMENT_ROW_COUNT)
    for column in range(key_count):
        descriptor = as_pointer(descriptors_address + 24 * (number * key_count + column), np.int64)
        scratch[0] = position % BLOCK_ROW_COUNT
        unpack_block(descriptor, position - scratch[0], scratch, False, scratch, 1)
        if scratch[0] != key[column]:
            return False
    return True


@numba.njit(cache=True, nogil=True)
def _remove_entries(
    table: np.ndarray, descriptors: np.ndarray, hashes: np.ndarray, keys: np.ndarray, addresses: np.ndarray
) -> int:
    """Return how many of `keys` were found. Their addresses are at the start of `addresses`."""
    start, bucket_count, found_count = get_address(table), table.shape[1], 0
    for row in range(len(hashes)):
        _prefetch_buckets(start, bucket_count, hashes[min(row + _PREFETCH_DISTANCE, len(hashes) - 1)])
        tag, buckets = _get_buckets(start, bucket_count, hashes[row])
        key = as_pointer(get_address(keys) + row * keys.strides[0], np.int64)
        scratch = as_pointer(get_address(addresses) + 8 * found_count, np.int64)
        for candidate in range(2 * _ENTRY_COUNT):
            bucket, entry = buckets[candidate // _ENTRY_COUNT], candidate % _ENTRY_COUNT
            tags, stored = _view_bucket(bucket)
            address = np.int64(stored[entry])
            if tags[entry] == tag and _has_key(
                get_address(descriptors), address, key, keys.shape[1], scratch
            ):
                addresses[found_count], last = address, _count_entries(bucket) - 1
                tags[entry], stored[entry] = tags[last], stored[last]
                tags[last] = 0
                found_count += 1
                break
    return found_count


class KeyIndex:
    """For one thread at a time, apart from `insert_rows`. Hashes come from `hash_row_keys`.

    Attributes:
        capacity: The number of rows beyond which inserts become slow, and likely to fail.
    """

    def __init__(self, key_count: int) -> None:
        self.key_count = key_count
        self._descriptors = np.empty((0, key_count, 3), np.int64)
        self._locks = [threading.Lock() for _ in range(_STRIPE_COUNT)]
        self.clear_rows(0)

    @property
    def byte_count(self) -> int:
        return self._table.nbytes

    def clear_rows(self, expected_row_count: int) -> None:
        stripe_row_count = expected_row_count / _STRIPE_COUNT
        entry_count = (stripe_row_count + 4 * math.sqrt(stripe_row_count)) / _INITIAL_LOAD
        self._table = np.zeros((_STRIPE_COUNT, 1 + int(entry_count / _ENTRY_COUNT), _BUCKET_SIZE), np.uint8)
        self.capacity = int(expected_row_count * _MAX_LOAD / _INITIAL_LOAD)

    def add_segment(self, segment: ColumnSegment) -> None:
        """The key chunks, which come last, must stay in memory for as long as an entry refers to them."""
        self._descriptors = grow_array(self._descriptors, segment.number + 1)
        for column, chunk in enumerate(segment.chunks[-self._descriptors.shape[1] :]):
            assert isinstance(chunk, WordChunk)
            self._descriptors[segment.number, column] = chunk.buffer.pin_array(), chunk.width, chunk.base

    def insert_rows(self, hashes: Indexes, addresses: Indexes, is_concurrent: bool = False) -> bool:
        """Return false if the table is full. It has then lost entries."""
        if not is_concurrent:
            return _insert_entries(self._table, hashes, addresses)
        stripes = hashes.astype(np.uint8) % np.uint8(_STRIPE_COUNT)
        ends = np.cumsum(np.bincount(stripes, minlength=_STRIPE_COUNT))
        for lock, rows in zip(
            self._locks, np.split(np.argsort(stripes, stable=True), ends[:-1]), strict=True
        ):
            entries = hashes.take(rows), addresses.take(rows)
            with lock:
                if not _insert_entries(self._table, *entries):
                    return False
        return True

    def move_rows(self, hashes: Indexes, old_addresses: Indexes, addresses: Indexes) -> None:
        """No address may be in both `old_addresses` and `addresses`."""
        _replace_addresses(self._table, hashes, old_addresses, addresses)

    def remove_keys(self, keys: Sequence[Words]) -> Indexes:
        """Return the addresses of those that existed."""
        hashes, addresses = hash_row_keys(keys), np.empty(len(keys[0]), np.int64)
        found_count = _remove_entries(self._table, self._descriptors, hashes, np.stack(keys, 1), addresses)
        return addresses[:found_count]
