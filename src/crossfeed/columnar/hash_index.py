"""A multimap from hashes to row slots, as a log-structured merge tree of immutable sorted runs.

An entry is one word: 31 bits of the hash, then the slot. A hash table would dirty a random page for every
change, which the kernel must write back. Runs are written once and sequentially, and the slots of a key with
millions of rows are adjacent.

Nothing is removed. A probe skips the entries whose slot has state 0, and a merge drops them. So a slot
must keep state 0 until a purge that started after its removal has finished. A background merge may read an
outdated state, but then it only keeps an entry that it could have dropped.

A run in a file has a checksum in memory for each *line* of 8 entries. A search reads unverified entries, but
stays within the bounds from the directory, which is in memory. Its result counts only if the verified entries
on both sides of it confirm it. All other reads use verified copies, so no row is hidden and no slot invented.
"""

from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from crossfeed.columnar.arena import Arena, build_corruption_error, read_ahead
from crossfeed.columnar.arrays import Indexes, Mask, iterate_equal_pairs
from crossfeed.columnar.checksum import LINE_SIZE, allocate_lines, copy_line
from crossfeed.columnar.hashing import Hashes
from crossfeed.columnar.intrinsics import get_address, load_word, prefetch_line, store_word

States = NDArray[np.uint8]

_HASH_BITS = 31
_HASH_MASK = (1 << _HASH_BITS) - 1
_LOW_HALF = (1 << 32) - 1
_SENTINEL = (1 << 63) - 1
_ENTRIES_PER_BUCKET = 4
_SCAN_LENGTH = 8  # The entries that a search compares without a branch. As many sentinels end a run.
_BATCH_SIZE = 64
_LINE_LENGTH = LINE_SIZE // 8
_MERGE_BATCH_SIZE = 256
_MERGE_BUFFER_LENGTH = 1536
_CORRUPT, _TOO_MANY_SKIPPED = -1, -2
_MAX_SKIPPED_PER_HASH = 32  # Skipping this many entries costs about as much as deduplicating one hash.
_UNLIMITED = 1 << 62
_SIZE_RATIO = 8
_MIN_RUN_LENGTH = 1024
_MIN_ARENA_LENGTH = 1 << 16
_MIN_BACKGROUND_LENGTH = 1 << 20
_MERGE_EXECUTOR = ThreadPoolExecutor(1, "index-merge")


@numba.njit(cache=True, nogil=True)
def _buffer_entries(entries: np.ndarray, checksums: np.ndarray, start: int, buffer: int) -> tuple[int, int]:
    """Make verified `entries` readable from index `start`, if necessary as a copy at the address `buffer`.

    Returns the address that index 0 would have, or `_CORRUPT`, and the last index at which a batch may start.
    """
    if len(checksums) == 0:
        return get_address(entries), len(entries)
    first_line = start // _LINE_LENGTH
    base, end_line = buffer - first_line * LINE_SIZE, first_line + _MERGE_BUFFER_LENGTH // _LINE_LENGTH
    for line in range(first_line, min(end_line, len(checksums))):
        offset = line * LINE_SIZE
        if copy_line(get_address(entries) + offset, base + offset, LINE_SIZE) != checksums[line]:
            return _CORRUPT, 0
    return base, end_line * _LINE_LENGTH - _MERGE_BATCH_SIZE


@numba.njit(cache=True, nogil=True)
def _write_lines(
    pending: np.ndarray, start: int, end: int, entries: np.ndarray, checksums: np.ndarray
) -> None:
    """Move the lines from number `start` to `end` from the front of `pending` to `entries`."""
    source = get_address(pending)
    for line in range(start, end):
        checksum = copy_line(source, get_address(entries) + line * LINE_SIZE, LINE_SIZE)
        if len(checksums):
            checksums[line] = checksum
        source += LINE_SIZE
    copy_line(source, get_address(pending), LINE_SIZE)


@numba.njit(cache=True, nogil=True)
def _merge_entries(
    left: np.ndarray,
    left_checksums: np.ndarray,
    right: np.ndarray,
    right_checksums: np.ndarray,
    states: np.ndarray,
    entries: np.ndarray,
    checksums: np.ndarray,
    bucket_starts: np.ndarray,
    buffers: np.ndarray,
) -> tuple[int, tuple[int, int, int, int]]:
    """Merge the live entries of two sorted arrays that end in sentinels.

    Returns their number or `_CORRUPT`, and the run's descriptor for `_collect_slots`.
    """
    count, bucket_count, pending = 0, len(bucket_starts) - 1, buffers[2]
    checksums_address = get_address(checksums) if len(checksums) else 0
    descriptor = get_address(entries), get_address(bucket_starts), bucket_count, checksums_address
    total = len(left) + len(right) - 2 * _SCAN_LENGTH
    left_index = left_base = right_base = left_end = right_end = output_end = 0
    left_limit = right_limit = -1
    for start in range(0, total, _MERGE_BATCH_SIZE):
        right_index = start - left_index
        left_end = read_ahead(left, get_address(left) + 8 * left_index, left_end)
        right_end = read_ahead(right, get_address(right) + 8 * right_index, right_end)
        output_end = read_ahead(entries, get_address(entries) + 8 * count, output_end)
        if left_index > left_limit:
            left_base, left_limit = _buffer_entries(left, left_checksums, left_index, get_address(buffers))
        if right_index > right_limit:
            right_buffer = get_address(buffers) + 8 * _MERGE_BUFFER_LENGTH
            right_base, right_limit = _buffer_entries(right, right_checksums, right_index, right_buffer)
        if left_base == _CORRUPT or right_base == _CORRUPT:
            return _CORRUPT, descriptor
        left_address, right_address = left_base + 8 * left_index, right_base + 8 * right_index
        written_count = count & -_LINE_LENGTH
        batch = pending[count - written_count :][: min(_MERGE_BATCH_SIZE, total - start)]
        for index in range(len(batch)):
            left_entry, right_entry = load_word(left_address), load_word(right_address)
            left_step = (left_entry - right_entry) >> 63 & 8
            left_address += left_step
            right_address += 8 - left_step
            batch[index] = min(left_entry, right_entry)
            prefetch_line(get_address(states) + (batch[index] & _LOW_HALF))
        left_index = (left_address - left_base) >> 3
        for index in range(len(batch)):
            entry = pending[np.uint64(count - written_count)] = batch[index]
            count += states[entry & _LOW_HALF] != 0
            bucket_starts[np.uint64(((entry >> 32) * bucket_count >> _HASH_BITS) + 1)] = count
        _write_lines(pending, written_count // _LINE_LENGTH, count // _LINE_LENGTH, entries, checksums)
    end = 0
    for bucket in range(bucket_count + 1):
        end = bucket_starts[bucket] = max(end, bucket_starts[bucket])
    pending[count % _LINE_LENGTH : 2 * _LINE_LENGTH] = _SENTINEL
    _write_lines(pending, count // _LINE_LENGTH, count // _LINE_LENGTH + 2, entries, checksums)
    return count, descriptor


@numba.njit(inline="always")
def _load_entry(address: int, entries: int, checksums: int, line: int) -> int:
    """Return the verified entry at `address`, or `_CORRUPT`. `entries` and `checksums` are a run's addresses.

    The address `line` holds the last line that was verified, followed by that line's own address.
    """
    if checksums == 0:
        return load_word(address)
    source = address & -LINE_SIZE
    if source != load_word(line + LINE_SIZE):
        if copy_line(source, line, LINE_SIZE) != load_word(checksums + (source - entries >> 4)) & _LOW_HALF:
            return _CORRUPT
        store_word(line + LINE_SIZE, source)
    return load_word(line + address - source)


@numba.njit(cache=True, nogil=True)
def _find_first_entries(
    run: np.ndarray, hashes: np.ndarray, first_slot: int, states: np.ndarray, found: np.ndarray
) -> None:
    """Set `found` to the address of the first entry from each hash and `first_slot` on.

    Each pass prefetches for the next.
    """
    entries, bucket_starts, bucket_count, checksums = run[0], run[1], run[2], run[3]
    for row in range(len(hashes)):
        found[row] = bucket_starts + 4 * (hashes[row] * bucket_count >> _HASH_BITS)
        prefetch_line(found[row])
    for row in range(len(hashes)):
        found[row] = load_word(found[row])
        start = found[row] & _LOW_HALF
        prefetch_line(entries + 8 * (start - 1))
        prefetch_line(entries + 8 * (start - 1 + _SCAN_LENGTH))
        if checksums:
            prefetch_line(checksums + (start >> 1))
    for row in range(len(hashes)):
        start, end, target = found[row] & _LOW_HALF, found[row] >> 32, hashes[row] << 32 | first_slot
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
    max_skipped_count: int,
    max_total: int,
    first_slot: int,
    end_slot: int,
    found: np.ndarray,
    matches: np.ndarray,
) -> int:
    """Fill `matches` with rows and slots as far as it reaches, and return the total number of matches.

    It reads the slots from `first_slot` up to `end_slot`, and stops at the first match beyond `max_total`.
    `found` is scratch space, with a row for each run and two more.
    Returns `_CORRUPT`, or `_TOO_MANY_SKIPPED` after over `max_skipped_count` slots in other states.
    """
    total = skipped_count = 0
    line = get_address(found) + 8 * _BATCH_SIZE * (len(runs) + 1)
    store_word(line + LINE_SIZE, 0)
    for start in range(0, len(hashes), _BATCH_SIZE):
        batch = found[len(runs), : len(hashes) - start]
        for row in range(len(batch)):
            batch[row] = np.int64(hashes[start + row]) & _HASH_MASK
        for run in range(len(runs)):
            _find_first_entries(runs[run], batch, first_slot, states, found[run])
        for row in range(len(batch)):
            end, target = min(total + limit, max_total + 1), batch[row] << 32
            for run in range(len(runs)):
                address, entries, checksums = found[run, row], runs[run, 0], runs[run, 3]
                if checksums and address > entries:
                    previous_entry = _load_entry(address - 8, entries, checksums, line)
                    if previous_entry == _CORRUPT or previous_entry >= target + first_slot:
                        return _CORRUPT
                while total < end:
                    slot = _load_entry(address, entries, checksums, line) - target
                    if slot >= end_slot:
                        break
                    if slot < first_slot:
                        return _CORRUPT
                    if accepted_states[states[slot]]:
                        if total < matches.shape[1]:
                            matches[0, total], matches[1, total] = start + row, slot
                        total += 1
                    else:
                        skipped_count += 1
                    address += 8
            if skipped_count > max_skipped_count:
                return _TOO_MANY_SKIPPED
            if total > max_total:
                return total
    return total


@numba.njit(cache=True, nogil=True)
def _build_entries(hashes: np.ndarray, slots: np.ndarray, entries: np.ndarray) -> None:
    for row in range(len(slots)):
        entries[row] = (np.int64(hashes[row]) & _HASH_MASK) << 32 | slots[row]
    for row in range(len(slots), len(entries)):
        entries[row] = _SENTINEL


class _Entries(NamedTuple):
    """Sorted entries that end in sentinels. Those in memory have no `checksums`."""

    values: np.ndarray
    checksums: np.ndarray = np.empty(0, np.uint32)


class _Search(NamedTuple):
    """Arguments of `_collect_slots`."""

    states: States
    accepted_states: Mask
    limit: int
    max_skipped_count: int
    max_pair_count: int


class _Run:
    """The merged live entries of `left` and `right`, with a directory of equal ranges of hashes."""

    def __init__(self, left: _Entries, right: _Entries, states: States) -> None:
        capacity = len(left.values) + len(right.values)
        self.arena = Arena() if capacity >= _MIN_ARENA_LENGTH else None
        if self.arena:
            self.arena.allocate(8 * capacity)
        values = (
            self.arena.data[: 8 * capacity].view(np.int64) if self.arena else np.empty(capacity, np.int64)
        )
        checksum_count = capacity // _LINE_LENGTH + 1 if self.arena and self.arena.is_in_file else 0
        checksums, buffers = (
            np.empty(checksum_count, np.uint32),
            np.empty((3, _MERGE_BUFFER_LENGTH), np.int64),
        )
        self._bucket_count = capacity // _ENTRIES_PER_BUCKET
        self._bucket_starts = np.zeros(self._bucket_count + 1, np.int32)
        self.length, self.descriptor = _merge_entries(
            *left, *right, states, values, checksums, self._bucket_starts, buffers
        )
        if self.length == _CORRUPT:
            raise build_corruption_error()
        line_count = self.length // _LINE_LENGTH + 2
        self.entries = _Entries(values[: self.length + _SCAN_LENGTH], checksums[:line_count])
        if self.arena:
            self.arena.release(line_count * LINE_SIZE, values.nbytes - line_count * LINE_SIZE)

    def find_ranges(self, hashes: Hashes) -> tuple[Indexes, Indexes]:
        buckets = (hashes.view(np.int64) & _HASH_MASK) * self._bucket_count >> _HASH_BITS
        entry_size = np.int64(8)
        ends = self._bucket_starts[1:][buckets] * entry_size + 8 * _SCAN_LENGTH
        return np.maximum(self._bucket_starts[buckets] - 1, 0) * entry_size, ends


_NO_ENTRIES = _Entries(np.full(_SCAN_LENGTH, _SENTINEL))


def _merge_runs(runs: Sequence[_Run], entries: _Entries, states: States) -> _Run:
    """Merge sorted `entries` and `runs`, from the last and smallest run to the first."""
    merged = _Run(runs[-1].entries if runs else _NO_ENTRIES, entries, states)
    for run in runs[-2::-1]:
        merged = _Run(run.entries, merged.entries, states)
    return merged


class HashIndex:
    """Maps hashes to slots. A probe may also return slots of other hashes. An error loses no entry."""

    def __init__(self) -> None:
        self._runs: list[_Run] = []  # Oldest and largest first.
        self._descriptors = np.empty((0, 4), np.int64)
        self._found = np.empty((2, _BATCH_SIZE), np.int64)
        self._entry_count = 0
        self._merge: Future[_Run] | None = None
        self._merged_runs = slice(0, 0)
        self._is_merge_purging = False
        self.is_purging = False

    def add(self, hashes: Hashes, slots: Indexes, states: States) -> None:
        """Add `slots`, whose `states` are already set."""
        entries = _Entries(np.empty(len(slots) + _SCAN_LENGTH, np.int64))
        _build_entries(hashes, slots, entries.values)
        entries.values.sort()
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
                self._replace_runs(slice(None), _merge_runs(self._runs, _NO_ENTRIES, states))
                self.is_purging = False
            else:
                self._start_merge(0, states)

    def probe(
        self, hashes: Hashes, states: States, accepted_states: Mask, limit: int
    ) -> tuple[Indexes, Indexes]:
        """Return `(rows, slots)`: for each of `hashes` in order, up to `limit` slots in an accepted state."""
        [matches] = self.iterate_matches(hashes, states, accepted_states, limit, _UNLIMITED)
        return matches

    def iterate_matches(
        self, hashes: Hashes, states: States, accepted_states: Mask, limit: int, max_pair_count: int
    ) -> Iterator[tuple[Indexes, Indexes]]:
        """Yield the result of `probe` in one or more batches of about `max_pair_count` pairs at most.

        Each repetition of a hash would skip all of that hash's other slots again, which is quadratic. So a
        probe that skips many starts again with distinct hashes, and then skips each entry at most once.
        """
        for run in self._runs:
            if run.arena:
                run.arena.prefetch(hashes, run.find_ranges)
        max_skipped_count = _MAX_SKIPPED_PER_HASH * len(hashes) + _MIN_RUN_LENGTH
        search = _Search(states, accepted_states, limit, max_skipped_count, max_pair_count)
        if (start := (yield from self._iterate_batches(hashes, search))) == len(hashes):
            return
        distinct, hash_ids = np.unique(hashes[start:] & np.uint64(_HASH_MASK), return_inverse=True)
        for ids, slots in self._iterate_batches(distinct, search._replace(max_skipped_count=_UNLIMITED)):
            for rows, indexes in iterate_equal_pairs(hash_ids, ids, max_pair_count):
                yield rows + start, slots[indexes]

    def _iterate_batches(
        self, hashes: Hashes, search: _Search
    ) -> Generator[tuple[Indexes, Indexes], None, int]:
        """Return the number of hashes that were probed before too many slots were skipped."""
        start = 0
        while (matches := self._collect_matches(hashes[start:], search, 2 * len(hashes))) is not None:
            rows, slots = matches
            rows += start
            if len(rows) <= search.max_pair_count:
                yield rows, slots
                return len(hashes)
            if count := int(np.searchsorted(rows, rows[-1])):
                start = int(rows[-1])
                yield rows[:count], slots[:count]
            else:
                start = int(rows[-1]) + 1
                for slots in self._iterate_slot_ranges(hashes[start - 1 : start], search):
                    yield np.full(len(slots), start - 1), slots
        return start

    def _iterate_slot_ranges(self, hashes: Hashes, search: _Search) -> Iterator[Indexes]:
        """Yield all slots of one hash, by ranges of slots whose width adapts to the density of matches."""
        search, max_count = search._replace(max_skipped_count=_UNLIMITED), search.max_pair_count
        first_slot, width = 0, max_count
        while first_slot < len(search.states):
            end_slot = min(first_slot + width, len(search.states))
            matches = self._collect_matches(hashes, search, max_count + 1, first_slot, end_slot)
            assert matches is not None
            if (count := len(matches[1])) > max_count:
                width = max((end_slot - first_slot) // 2, max_count)
                continue
            yield matches[1]
            first_slot, width = end_slot, max(width * max_count * 7 // max(8 * count, max_count), max_count)

    def _collect_matches(
        self, hashes: Hashes, search: _Search, capacity: int, first_slot: int = 0, end_slot: int = _LOW_HALF
    ) -> tuple[Indexes, Indexes] | None:
        """Return up to `search.max_pair_count + 1` matches, or None after skipping too many slots."""
        while True:
            matches = np.empty((2, capacity), np.int64)
            total = _collect_slots(
                self._descriptors, hashes, *search, first_slot, end_slot, self._found, matches
            )
            if total == _CORRUPT:
                raise build_corruption_error()
            if total == _TOO_MANY_SKIPPED:
                return None
            if total <= capacity:
                return matches[0, :total], matches[1, :total]
            capacity = total

    def _start_merge(self, start: int, states: States) -> None:
        self._merge = _MERGE_EXECUTOR.submit(
            _merge_runs, self._runs[start:-1], self._runs[-1].entries, states
        )
        self._merged_runs, self._is_merge_purging = slice(start, len(self._runs)), start == 0

    def _replace_runs(self, replaced: slice, run: _Run) -> None:
        runs = self._runs.copy()
        runs[replaced] = [run]
        if len(self._found) < len(runs) + 2:
            self._found = allocate_lines(len(runs) + 2, _BATCH_SIZE)
        self._entry_count = sum([item.length for item in runs])
        self._descriptors, self._runs = np.array([item.descriptor for item in runs]), runs
