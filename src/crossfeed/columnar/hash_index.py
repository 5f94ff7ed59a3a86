"""A multimap from 64-bit hashes to row slots.

A linear-probing table has one bucket per distinct hash, which points to a doubly linked list of slots.
Adding or removing a slot is O(1) even under a key with millions of rows, and such a key does not slow
down lookups of other keys.
"""

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.hashing import Hashes

_NONE = -1
_MAX_LOAD_FACTOR = 0.6


@numba.njit(cache=True, nogil=True)
def _find_bucket(bucket_hashes: np.ndarray, heads: np.ndarray, row_hash: np.uint64) -> int:
    """Return the bucket that holds `row_hash`, or the empty bucket where it belongs."""
    mask = len(heads) - 1
    bucket = int(np.int64(row_hash)) & mask
    while heads[bucket] != _NONE and bucket_hashes[bucket] != row_hash:
        bucket = (bucket + 1) & mask
    return bucket


@numba.njit(cache=True, nogil=True)
def _rehash(old_hashes: np.ndarray, old_heads: np.ndarray, hashes: np.ndarray, heads: np.ndarray) -> None:
    for old_bucket in range(len(old_heads)):
        if old_heads[old_bucket] != _NONE:
            bucket = _find_bucket(hashes, heads, old_hashes[old_bucket])
            hashes[bucket], heads[bucket] = old_hashes[old_bucket], old_heads[old_bucket]


@numba.njit(cache=True, nogil=True)
def _link_slots(
    bucket_hashes: np.ndarray,
    heads: np.ndarray,
    links: np.ndarray,
    hashes: np.ndarray,
    slots: np.ndarray,
    free_count: int,
) -> tuple[int, int]:
    """Link slots until `free_count` buckets are used up. Return the counts of slots and of buckets."""
    added_bucket_count = 0
    for row in range(len(slots)):
        if added_bucket_count == free_count:
            return row, added_bucket_count
        slot = slots[row]
        bucket = _find_bucket(bucket_hashes, heads, hashes[row])
        head = heads[bucket]
        links[2 * slot], links[2 * slot + 1] = head, _NONE
        if head == _NONE:
            bucket_hashes[bucket] = hashes[row]
            added_bucket_count += 1
        else:
            links[2 * head + 1] = slot
        heads[bucket] = slot
    return len(slots), added_bucket_count


@numba.njit(cache=True, nogil=True)
def _unlink_slots(
    bucket_hashes: np.ndarray, heads: np.ndarray, links: np.ndarray, hashes: np.ndarray, slots: np.ndarray
) -> int:
    mask = len(heads) - 1
    removed_bucket_count = 0
    for row in range(len(slots)):
        following, preceding = links[2 * slots[row]], links[2 * slots[row] + 1]
        if following != _NONE:
            links[2 * following + 1] = preceding
        if preceding != _NONE:
            links[2 * preceding] = following
            continue
        gap = _find_bucket(bucket_hashes, heads, hashes[row])
        heads[gap] = following
        if following != _NONE:
            continue
        removed_bucket_count += 1
        # Backward-shift deletion: move up each later bucket whose probe sequence crosses the gap.
        bucket = (gap + 1) & mask
        while heads[bucket] != _NONE:
            if (bucket - np.int64(bucket_hashes[bucket])) & mask >= (bucket - gap) & mask:
                bucket_hashes[gap], heads[gap] = bucket_hashes[bucket], heads[bucket]
                heads[bucket] = _NONE
                gap = bucket
            bucket = (bucket + 1) & mask
    return removed_bucket_count


@numba.njit(cache=True, nogil=True)
def _find_heads(bucket_hashes: np.ndarray, heads: np.ndarray, hashes: np.ndarray) -> np.ndarray:
    found = np.empty(len(hashes), np.int64)
    for row in range(len(hashes)):
        found[row] = heads[_find_bucket(bucket_hashes, heads, hashes[row])]
    return found


@numba.njit(cache=True, nogil=True)
def _collect_slots(
    links: np.ndarray,
    first_slots: np.ndarray,
    states: np.ndarray,
    accepted_states: np.ndarray,
    limit: int,
    rows: np.ndarray,
    slots: np.ndarray,
) -> int:
    """Fill `rows` and `slots` as far as they reach, and return the total number of matches."""
    total = 0
    for row in range(len(first_slots)):
        slot, end = first_slots[row], total + limit
        while slot != _NONE and total < end:
            if accepted_states[states[slot]]:
                if total < len(rows):
                    rows[total], slots[total] = row, slot
                total += 1
            slot = links[2 * slot]
    return total


class HashIndex:
    """Maps hashes to slots. The caller supplies a slot's hash both when adding and when removing it."""

    def __init__(self) -> None:
        self._bucket_hashes = np.zeros(16, np.uint64)
        self._heads = np.full(16, _NONE, np.int32)
        self._used_bucket_count = 0
        # The following slot at `2 * slot`, and the preceding one at `2 * slot + 1`.
        self._links = np.empty(0, np.int32)

    def resize(self, slot_capacity: int) -> None:
        self._links.resize(2 * slot_capacity, refcheck=False)

    def add(self, hashes: Hashes, slots: Indexes) -> None:
        while len(slots):
            free_count = int(len(self._heads) * _MAX_LOAD_FACTOR) - self._used_bucket_count
            slot_count, bucket_count = _link_slots(
                self._bucket_hashes, self._heads, self._links, hashes, slots, free_count
            )
            self._used_bucket_count += bucket_count
            hashes, slots = hashes[slot_count:], slots[slot_count:]
            if len(slots):
                self._grow_buckets()

    def remove(self, hashes: Hashes, slots: Indexes) -> None:
        self._used_bucket_count -= _unlink_slots(self._bucket_hashes, self._heads, self._links, hashes, slots)

    def probe(
        self, hashes: Hashes, states: NDArray[np.uint8], accepted_states: NDArray[np.bool_], limit: int
    ) -> tuple[Indexes, Indexes]:
        """Return `(rows, slots)`: for each of `hashes`, up to `limit` slots whose state is accepted."""
        first_slots = _find_heads(self._bucket_hashes, self._heads, hashes)
        capacity = len(hashes) * 2
        while True:
            rows, slots = np.empty(capacity, np.int64), np.empty(capacity, np.int64)
            total = _collect_slots(self._links, first_slots, states, accepted_states, limit, rows, slots)
            if total <= capacity:
                return rows[:total], slots[:total]
            capacity = total

    def _grow_buckets(self) -> None:
        bucket_count = 2 * len(self._heads)
        hashes, heads = np.zeros(bucket_count, np.uint64), np.full(bucket_count, _NONE, np.int32)
        _rehash(self._bucket_hashes, self._heads, hashes, heads)
        self._bucket_hashes, self._heads = hashes, heads
