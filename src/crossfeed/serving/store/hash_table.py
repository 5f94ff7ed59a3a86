"""An insert-only multimap from 32-bit hashes to 32-bit ids, at 11 to 16 bytes an entry.

It stores no keys, so callers compare those of the ids that `find_candidates` returns. An entry is
`hash << 32 | id`, and 0 is an empty bucket. Probing is linear from a bucket that rises with the hash, so
growing the table is one sequential pass that needs no keys either.
"""

from collections.abc import Sequence
from typing import Any

import numba
import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.hashing import hash_columns
from crossfeed.columnar.intrinsics import get_address, prefetch_line

_ID_MASK = 2**32 - 1
_MAX_LOAD = 0.75
_LOAD_AFTER_GROWTH = 0.5
# A small table is kept so sparse that the length of a probe is a predictable branch.
_SPARSE_BUCKETS_PER_ENTRY, _MAX_SPARSE_BUCKET_COUNT = 16, 8192
_PREFETCH_DISTANCE = 16


def hash_keys(columns: Sequence[pa.Array]) -> Indexes:
    """Return a nonzero 32-bit hash of each row."""
    return np.maximum(hash_columns(columns).view(np.int64) & _ID_MASK, 1)


@numba.njit(inline="always")
def _get_home(key_hash: int, bucket_count: int) -> Any:
    return np.int64((np.uint64(key_hash & _ID_MASK) * np.uint64(bucket_count)) >> np.uint64(32))


@numba.njit(inline="always")
def _start_probe(buckets: np.ndarray, hashes: np.ndarray, row: int) -> int:
    upcoming = hashes[min(row + _PREFETCH_DISTANCE, len(hashes) - 1)]
    prefetch_line(get_address(buckets) + 8 * _get_home(upcoming, len(buckets)))
    return _get_home(hashes[row], len(buckets))


@numba.njit(inline="always")
def _get_next(bucket: int, bucket_count: int) -> int:
    return bucket + 1 if bucket + 1 < bucket_count else 0


@numba.njit(cache=True, nogil=True)
def _copy_entries(source: np.ndarray, buckets: np.ndarray) -> None:
    for entry in source:
        if entry:
            bucket = _get_home(entry >> 32, len(buckets))
            while buckets[bucket]:
                bucket = _get_next(bucket, len(buckets))
            buckets[bucket] = entry


@numba.njit(cache=True, nogil=True)
def _store_ids(buckets: np.ndarray, hashes: np.ndarray, ids: np.ndarray) -> None:
    for row in range(len(hashes)):
        bucket = _start_probe(buckets, hashes, row)
        while buckets[bucket]:
            bucket = _get_next(bucket, len(buckets))
        buckets[bucket] = hashes[row] << 32 | ids[row]


@numba.njit(cache=True, nogil=True)
def _find_ids(buckets: np.ndarray, hashes: np.ndarray, rows: np.ndarray, ids: np.ndarray) -> int:
    """Return the number of matches, of which only those that fit in `rows` are stored."""
    match_count = 0
    for row in range(len(hashes)):
        bucket = _start_probe(buckets, hashes, row)
        while buckets[bucket]:
            entry = buckets[bucket]
            if (entry >> 32) & _ID_MASK == hashes[row]:
                if match_count < len(rows):
                    rows[match_count], ids[match_count] = row, entry & _ID_MASK
                match_count += 1
            bucket = _get_next(bucket, len(buckets))
    return match_count


class HashTable:
    """One thread may insert while others search. Hashes come from `hash_keys`."""

    def __init__(self) -> None:
        self._buckets = np.zeros(16, np.int64)
        self.entry_count = 0

    def _reserve_entries(self, entry_count: int) -> None:
        sparse_count = min(_SPARSE_BUCKETS_PER_ENTRY * entry_count, _MAX_SPARSE_BUCKET_COUNT)
        if max(entry_count / _MAX_LOAD, sparse_count) > len(self._buckets):
            buckets = np.zeros(max(int(entry_count / _LOAD_AFTER_GROWTH), 2 * sparse_count), np.int64)
            _copy_entries(self._buckets, buckets)
            self._buckets = buckets

    def insert_ids(self, hashes: Indexes, ids: Indexes) -> None:
        self._reserve_entries(self.entry_count + len(ids))
        _store_ids(self._buckets, hashes, ids)
        self.entry_count += len(ids)

    def find_candidates(self, hashes: Indexes) -> tuple[Indexes, Indexes]:
        """Return the index in `hashes` and the id of every entry that has one of them."""
        match_count = len(hashes) + len(hashes) // 4
        while True:
            rows, ids = np.empty((2, match_count), np.int64)
            if (match_count := _find_ids(self._buckets, hashes, rows, ids)) <= len(rows):
                return rows[:match_count], ids[:match_count]
