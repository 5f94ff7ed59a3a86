"""A multimap from hashes to row slots, as a log-structured merge tree of immutable sorted runs.

An entry is one word: 31 bits of the hash, then the slot. A hash table would dirty a random page for every
change, which the kernel must write back. Runs are written once and sequentially, and the slots of a key with
millions of rows are adjacent.

Nothing is removed. A probe skips the entries whose slot has state 0, and a merge drops them. So a slot
must keep state 0 until a purge that started after its removal has finished. A background merge may read an
outdated state, but then it only keeps an entry that it could have dropped.
"""

from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arena import Arena, read_ahead
from crossfeed.columnar.arrays import Indexes, Mask
from crossfeed.columnar.hashing import Hashes
from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line

States = NDArray[np.uint8]

_HASH_BITS = 31
_HASH_MASK = (1 << _HASH_BITS) - 1
_LOW_HALF = (1 << 32) - 1
_SENTINEL = (1 << 63) - 1
_ENTRIES_PER_BUCKET = 4
_SCAN_LENGTH = 8  # The entries that a search compares without a branch. As many sentinels end a run.
_BATCH_SIZE = 64
_SIZE_RATIO = 8
_MIN_RUN_LENGTH = 1024
_MIN_ARENA_LENGTH = 1 << 16
_MIN_BACKGROUND_LENGTH = 1 << 20
_MERGE_EXECUTOR = ThreadPoolExecutor(1, "index-merge")


@numba.njit(cache=True, nogil=True)
def _merge_entries(
    left: np.ndarray, right: np.ndarray, states: np.ndarray, entries: np.ndarray, bucket_starts: np.ndarray
) -> tuple[int, tuple[int, int, int]]:
    """Merge the live entries of two sorted arrays that end in sentinels.

    Returns their number, and the run's descriptor for `_find_first_entries`.
    """
    left_address, right_address = get_address(left), get_address(right)
    count, bucket_count = 0, len(bucket_starts) - 1
    total = len(entries) - _SCAN_LENGTH
    left_end = right_end = output_end = 0
    for start in range(0, total, 256):
        left_end = read_ahead(left, left_address, left_end)
        right_end = read_ahead(right, right_address, right_end)
        output_end = read_ahead(entries, get_address(entries) + 8 * count, output_end)
        batch = entries[count : count + min(256, total - start)]
        for index in range(len(batch)):
            left_entry, right_entry = load_word(left_address), load_word(right_address)
            left_step = (left_entry - right_entry) >> 63 & 8
            left_address += left_step
            right_address += 8 - left_step
            batch[index] = min(left_entry, right_entry)
            prefetch_line(get_address(states) + (batch[index] & _LOW_HALF))
        for index in range(len(batch)):
            entry = entries[np.uint64(count)] = batch[index]
            count += states[entry & _LOW_HALF] != 0
            bucket_starts[np.uint64(((entry >> 32) * bucket_count >> _HASH_BITS) + 1)] = count
    end = 0
    for bucket in range(bucket_count + 1):
        end = bucket_starts[bucket] = max(end, bucket_starts[bucket])
    for index in range(_SCAN_LENGTH):
        entries[count + index] = _SENTINEL
    return count, (get_address(entries), get_address(bucket_starts), bucket_count)


@numba.njit(cache=True, nogil=True)
def _find_first_entries(run: np.ndarray, hashes: np.ndarray, states: np.ndarray, found: np.ndarray) -> None:
    """Set `found` to the address of the first entry at or above each hash. Each pass prefetches the next."""
    entries, bucket_starts, bucket_count = run[0], run[1], run[2]
    for row in range(len(hashes)):
        found[row] = bucket_starts + 4 * (hashes[row] * bucket_count >> _HASH_BITS)
        prefetch_line(found[row])
    for row in range(len(hashes)):
        found[row] = load_word(found[row])
        prefetch_line(entries + 8 * (found[row] & _LOW_HALF))
        prefetch_line(entries + 8 * ((found[row] & _LOW_HALF) + _SCAN_LENGTH))
    for row in range(len(hashes)):
        start, end, target = found[row] & _LOW_HALF, found[row] >> 32, hashes[row] << 32
        while end - start > _SCAN_LENGTH:
            middle = (start + end) >> 1
            start, end = (middle, end) if load_word(entries + 8 * middle) < target else (start, middle)
        smaller_count = 0
        for index in range(_SCAN_LENGTH):
            smaller_count += load_word(entries + 8 * (start + index)) < target
        found[row] = entries + 8 * (start + smaller_count)
        entry = load_word(found[row])
        prefetch_line(get_address(states) + (entry - target) * (entry - target < _LOW_HALF))


@numba.njit(cache=True, nogil=True)
def _collect_slots(
    runs: np.ndarray,
    hashes: np.ndarray,
    states: np.ndarray,
    accepted_states: np.ndarray,
    limit: int,
    max_dead_count: int,
    found: np.ndarray,
    matches: np.ndarray,
) -> int:
    """Fill `matches` with rows and slots as far as it reaches, and return the total number of matches.

    `found` is scratch space, with a row for each run and one more.
    Returns -1 after skipping more than `max_dead_count` entries of removed slots.
    """
    total = dead_count = 0
    for start in range(0, len(hashes), _BATCH_SIZE):
        batch = found[len(runs), : len(hashes) - start]
        for row in range(len(batch)):
            batch[row] = np.int64(hashes[start + row]) & _HASH_MASK
        for run in range(len(runs)):
            _find_first_entries(runs[run], batch, states, found[run])
        for row in range(len(batch)):
            end, target = total + limit, batch[row] << 32
            for run in range(len(runs)):
                address = found[run, row]
                while load_word(address) - target < _LOW_HALF and total < end:
                    slot = load_word(address) & _LOW_HALF
                    if accepted_states[states[slot]]:
                        if total < matches.shape[1]:
                            matches[0, total], matches[1, total] = start + row, slot
                        total += 1
                    else:
                        dead_count += states[slot] == 0
                    address += 8
            if dead_count > max_dead_count:
                return -1
    return total


@numba.njit(cache=True, nogil=True)
def _build_entries(hashes: np.ndarray, slots: np.ndarray, entries: np.ndarray) -> None:
    for row in range(len(slots)):
        entries[row] = (np.int64(hashes[row]) & _HASH_MASK) << 32 | slots[row]
    for row in range(len(slots), len(entries)):
        entries[row] = _SENTINEL


class _Run:
    """The merged live entries of `left` and `right`, with a directory of equal ranges of hashes."""

    def __init__(self, left: np.ndarray, right: np.ndarray, states: States) -> None:
        capacity = len(left) + len(right) - _SCAN_LENGTH
        self.arena = Arena() if capacity >= _MIN_ARENA_LENGTH else None
        if self.arena:
            self.arena.allocate(8 * capacity)
        entries = (
            self.arena.data[: 8 * capacity].view(np.int64) if self.arena else np.empty(capacity, np.int64)
        )
        self._bucket_count = capacity // _ENTRIES_PER_BUCKET
        self._bucket_starts = np.zeros(self._bucket_count + 1, np.int32)
        self.length, self.descriptor = _merge_entries(left, right, states, entries, self._bucket_starts)
        self.entries = entries[: self.length + _SCAN_LENGTH]
        if self.arena:
            self.arena.release(self.entries.nbytes, entries.nbytes - self.entries.nbytes)

    def find_ranges(self, hashes: Hashes) -> tuple[Indexes, Indexes]:
        buckets = (hashes.view(np.int64) & _HASH_MASK) * self._bucket_count >> _HASH_BITS
        entry_size = np.int64(8)
        ends = self._bucket_starts[1:][buckets] * entry_size + 8 * _SCAN_LENGTH
        return self._bucket_starts[buckets] * entry_size, ends


_NO_ENTRIES = np.full(_SCAN_LENGTH, _SENTINEL)


def _merge_runs(runs: Sequence[_Run], entries: np.ndarray, states: States) -> _Run:
    """Merge sorted `entries` and `runs`, from the last and smallest run to the first."""
    merged = _Run(runs[-1].entries if runs else _NO_ENTRIES, entries, states)
    for run in runs[-2::-1]:
        merged = _Run(run.entries, merged.entries, states)
    return merged


class HashIndex:
    """Maps hashes to slots. A probe may also return slots of other hashes. An error loses no entry."""

    def __init__(self) -> None:
        self._runs: list[_Run] = []  # Oldest and largest first.
        self._descriptors = np.empty((0, 3), np.int64)
        self._found = np.empty((1, _BATCH_SIZE), np.int64)
        self._entry_count = 0
        self._merge: Future[_Run] | None = None
        self._merged_runs = slice(0, 0)
        self._is_merge_purging = False
        self.is_purging = False

    def add(self, hashes: Hashes, slots: Indexes, states: States) -> None:
        """Add `slots`, whose `states` are already set."""
        entries = np.empty(len(slots) + _SCAN_LENGTH, np.int64)
        _build_entries(hashes, slots, entries)
        entries.sort()
        start, length = len(self._runs), len(slots)
        while start > self._merged_runs.stop and (
            self._runs[start - 1].length < max(_SIZE_RATIO * length, _MIN_RUN_LENGTH)
        ):
            start -= 1
            length += self._runs[start].length
        if length < _MIN_BACKGROUND_LENGTH or self._merge or start == len(self._runs):
            self._replace_runs(slice(start, None), _merge_runs(self._runs[start:], entries, states))
        else:
            self._replace_runs(slice(len(self._runs), None), _merge_runs([], entries, states))
            self._start_merge(start, states)

    def request_purge(self) -> None:
        """Set `is_purging` until `advance_merges` has dropped the entries of the slots now in state 0."""
        self.is_purging, self._is_merge_purging = True, False

    def advance_merges(self, states: States) -> None:
        """Use the result of a finished background merge, and start a requested purge."""
        if self._merge and self._merge.done():
            merge, merged_runs = self._merge, self._merged_runs
            self._merge, self._merged_runs = None, slice(0, 0)
            self._replace_runs(merged_runs, merge.result())
            self.is_purging &= not self._is_merge_purging
        if self.is_purging and not self._merge:
            if self._entry_count < _MIN_BACKGROUND_LENGTH:
                self._purge_now(states)
            else:
                self._start_merge(0, states)

    def probe(
        self, hashes: Hashes, states: States, accepted_states: Mask, limit: int
    ) -> tuple[Indexes, Indexes]:
        """Return `(rows, slots)`: for each of `hashes` in order, up to `limit` slots in an accepted state."""
        for run in self._runs:
            if run.arena:
                run.arena.prefetch(hashes, run.find_ranges)
        capacity, max_dead_count = 2 * len(hashes), self._entry_count + 16 * len(hashes)
        while True:
            matches = np.empty((2, capacity), np.int64)
            total = _collect_slots(
                self._descriptors,
                hashes,
                states,
                accepted_states,
                limit,
                max_dead_count,
                self._found,
                matches,
            )
            if total < 0:
                self._purge_now(states)
            elif total <= capacity:
                return matches[0, :total], matches[1, :total]
            capacity = max(capacity, total)

    def _purge_now(self, states: States) -> None:
        self._replace_runs(slice(None), _merge_runs(self._runs, _NO_ENTRIES, states))
        self._merge, self._merged_runs, self.is_purging = None, slice(0, 0), False

    def _start_merge(self, start: int, states: States) -> None:
        self._merge = _MERGE_EXECUTOR.submit(
            _merge_runs, self._runs[start:-1], self._runs[-1].entries, states
        )
        self._merged_runs, self._is_merge_purging = slice(start, len(self._runs)), start == 0

    def _replace_runs(self, replaced: slice, run: _Run) -> None:
        runs = self._runs.copy()
        runs[replaced] = [run]
        if len(self._found) <= len(runs):
            self._found = np.empty((len(runs) + 1, _BATCH_SIZE), np.int64)
        self._entry_count = sum([item.length for item in runs])
        self._descriptors, self._runs = np.array([item.descriptor for item in runs]), runs
