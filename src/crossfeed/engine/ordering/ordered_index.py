"""A sorted set of fixed-width entries, with batched updates and access by rank.

It is a B+ tree of two levels. Entries are in pages, and a directory lists the pages in order with their first
entries and ranks. An update edits the pages that it touches in place, and copies the directory,
which is about a hundredth of the entries.
"""

import gc
import mmap
from contextlib import suppress

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.intrinsics import get_address, prefetch_line
from crossfeed.engine.ordering.sorting import sort_columns

Entries = NDArray[np.uint64]
"""One row of words for each entry. Entries compare word by word."""

PAGE_CAPACITY = 128
_SEARCH_STEP_COUNT = PAGE_CAPACITY.bit_length()
_CONCURRENT_SEARCH_COUNT = 32
_SCANNED_PAGE_COUNT = 32
_MAX_SCAN_LENGTH = 12
_PREFETCH_DISTANCE = 24
_MIN_HUGE_PAGE_POOL_SIZE = 16 << 20

_memmove = numba.types.ExternalFunction("memmove", numba.int64(numba.int64, numba.int64, numba.int64))


@numba.njit(cache=True, nogil=True, inline="always")
def _is_less(left: np.ndarray, left_row: int, right: np.ndarray, right_row: int) -> bool:
    word = 0
    while word < left.shape[1] - 1 and left[left_row, word] == right[right_row, word]:
        word += 1
    return bool(left[left_row, word] < right[right_row, word])


@numba.njit(cache=True, nogil=True, inline="always")
def _is_equal(left: np.ndarray, left_row: int, right: np.ndarray, right_row: int) -> bool:
    difference = np.uint64(0)
    for word in range(left.shape[1]):
        difference |= left[left_row, word] ^ right[right_row, word]
    return bool(difference == 0)


@numba.njit(cache=True, nogil=True, inline="always")
def _copy_entry(source: np.ndarray, source_row: int, target: np.ndarray, target_row: int) -> None:
    for word in range(source.shape[1]):
        target[target_row, word] = source[source_row, word]


@numba.njit(cache=True, nogil=True, inline="always")
def _find_lower_bound(
    entries: np.ndarray, start: int, end: int, hint: int, keys: np.ndarray, row: int
) -> int:
    """The search first doubles its steps from `hint`, if that is not past the result."""
    if hint > start and _is_less(entries, hint - 1, keys, row):
        step = 1
        while hint + step <= end and _is_less(entries, hint + step - 1, keys, row):
            hint, step = hint + step, step * 2
        start, end = hint, min(hint + step - 1, end)
    while start < end:
        middle = (start + end) >> 1
        if _is_less(entries, middle, keys, row):
            start = middle + 1
        else:
            end = middle
    return start


@numba.njit(cache=True, nogil=True)
def _find_ranks(
    pool: np.ndarray, offsets: np.ndarray, first_entries: np.ndarray, ranks: np.ndarray, keys: np.ndarray
) -> np.ndarray:
    """The search for a page starts from the previous one, since `keys` are mostly sorted.

    The searches within pages take turns, and each prefetches its next entry, so their cache misses overlap.
    """
    results, page = np.zeros(len(keys), np.int64), -1
    rows, starts, ends, bases = np.empty((4, _CONCURRENT_SEARCH_COUNT), np.int64)
    address, entry_size = get_address(pool), 8 * pool.shape[1]
    is_repeated, row = np.zeros(len(keys), np.bool_), 0
    while row < len(keys):
        count = 0
        while row < len(keys) and count < _CONCURRENT_SEARCH_COUNT:
            is_repeated[row] = row > 0 and _is_equal(keys, row - 1, keys, row)
            if not is_repeated[row]:
                page = _find_lower_bound(first_entries, 0, len(offsets), page + 1, keys, row) - 1
                if page >= 0:
                    start, end = offsets[page], offsets[page] + ranks[page + 1] - ranks[page]
                    rows[count], starts[count], ends[count], bases[count] = (
                        row,
                        start,
                        end,
                        ranks[page] - start,
                    )
                    prefetch_line(address + ((start + end) >> 1) * entry_size)
                    count += 1
            row += 1
        for _ in range(_SEARCH_STEP_COUNT):
            for index in range(count):
                start, end = starts[index], ends[index]
                if start < end:
                    middle = (start + end) >> 1
                    is_less = _is_less(pool, middle, keys, rows[index])
                    start, end = (middle + 1, end) if is_less else (start, middle)
                    starts[index], ends[index] = start, end
                    prefetch_line(address + ((start + end) >> 1) * entry_size)
        for index in range(count):
            results[rows[index]] = bases[index] + starts[index]
    for row in range(len(keys)):
        if is_repeated[row]:
            results[row] = results[row - 1]
    return results


@numba.njit(cache=True, nogil=True)
def _find_pages(first_ranks: np.ndarray, ranks: np.ndarray) -> np.ndarray:
    """Return the page of each of the mostly ascending `ranks`. The last page has those past the end."""
    pages, page, page_count = np.empty(len(ranks), np.int64), 0, len(first_ranks) - 1
    for index, rank in enumerate(ranks):
        rank = max(min(rank, first_ranks[page_count] - 1), 0)
        if rank < first_ranks[page] or rank >= first_ranks[min(page + _SCANNED_PAGE_COUNT, page_count)]:
            page = int(np.searchsorted(first_ranks, rank, side="right")) - 1
        while rank >= first_ranks[page + 1]:
            page += 1
        pages[index] = page
    return pages


@numba.njit(cache=True, nogil=True)
def _scan_ranks(
    pool: np.ndarray, offsets: np.ndarray, first_ranks: np.ndarray, keys: np.ndarray, hints: np.ndarray
) -> np.ndarray:
    """Return the rank of each key that is near its hint and inside the same page, and -1 for the others."""
    pages, ranks = _find_pages(first_ranks, hints), np.empty(len(keys), np.int64)
    for index, page in enumerate(pages):
        ranks[index] = offsets[page] + min(hints[index], first_ranks[page + 1]) - first_ranks[page]
    for index, page in enumerate(pages):
        address = get_address(pool) + ranks[min(index + _PREFETCH_DISTANCE, len(keys) - 1)] * pool.strides[0]
        for distance in range(-1, 2):
            prefetch_line(address + distance * pool.strides[0])
        if index > 0 and _is_equal(keys, index - 1, keys, index):
            ranks[index] = ranks[index - 1]
            continue
        base, row = offsets[page] - first_ranks[page], max(ranks[index], offsets[page])
        start = max(offsets[page], row - _MAX_SCAN_LENGTH)
        end = min(base + first_ranks[page + 1], row + _MAX_SCAN_LENGTH)
        while row > start and not _is_less(pool, row - 1, keys, index):
            row -= 1
        while row < end and _is_less(pool, row, keys, index):
            row += 1
        ranks[index] = row - base if start < row < end else -1
    return ranks


@numba.njit(cache=True, nogil=True)
def _read_entries(
    pool: np.ndarray, offsets: np.ndarray, first_ranks: np.ndarray, ranks: np.ndarray
) -> np.ndarray:
    rows = _find_pages(first_ranks, ranks)
    for index, page in enumerate(rows):
        rows[index] = offsets[page] + ranks[index] - first_ranks[page]
    entries = np.empty((len(ranks), pool.shape[1]), np.uint64)
    for index, row in enumerate(rows):
        prefetch_line(
            get_address(pool) + rows[min(index + _CONCURRENT_SEARCH_COUNT, len(rows) - 1)] * pool.strides[0]
        )
        _copy_entry(pool, row, entries, index)
    return entries


@numba.njit(cache=True, nogil=True, inline="always")
def _move_entries(
    source: np.ndarray, source_row: int, target: np.ndarray, target_row: int, count: int
) -> None:
    size = 8 * source.shape[1]
    if count > 0:
        _memmove(
            get_address(target) + target_row * size, get_address(source) + source_row * size, count * size
        )


@numba.njit(cache=True, nogil=True)
def _apply_changes(
    pool: np.ndarray,
    offsets: np.ndarray,
    first_entries: np.ndarray,
    ranks: np.ndarray,
    changes: np.ndarray,
    change_ranks: np.ndarray,
    merged: np.ndarray,
    free_offsets: np.ndarray,
    free_count: int,
    capacity: int,
) -> tuple[np.ndarray, np.ndarray, np.ndarray, int]:
    """Return the new directory and `free_count`, and update `change_ranks`. `merged` is scratch space.

    A page is rewritten from its first change on, and only up to its last one if its length stays the same.
    One that becomes small joins the page before it.
    """
    size, fill, page_count = len(offsets) + free_count, capacity * 3 // 4, len(offsets)
    new_offsets, new_ranks = np.empty(size, np.int64), np.zeros(size + 1, np.int64)
    new_entries = np.empty((size, pool.shape[1]), np.uint64)
    pages = _find_pages(ranks, change_ranks) if page_count else np.zeros(len(changes), np.int64)
    count, change, page = 0, 0, 0
    while True:
        unchanged_count = (pages[change] if change < len(changes) else page_count) - page
        _move_entries(first_entries, page, new_entries, count, unchanged_count)
        for _ in range(unchanged_count):
            new_offsets[count] = offsets[page]
            new_ranks[count + 1] = new_ranks[count] + ranks[page + 1] - ranks[page]
            count, page = count + 1, page + 1
        if change == len(changes):
            return new_offsets[:count], new_entries[:count], new_ranks[: count + 1], free_count
        offset, old_length = (offsets[page], ranks[page + 1] - ranks[page]) if page_count else (0, 0)
        head_length = change_ranks[change] - ranks[page]
        row, length = head_length, head_length
        while change < len(changes) and pages[change] == page:
            later = change + _PREFETCH_DISTANCE
            if later < len(changes) and page_count > 0:
                later_row = offsets[pages[later]] + change_ranks[later] - ranks[pages[later]]
                prefetch_line(get_address(pool) + later_row * pool.strides[0])
            position = change_ranks[change] - ranks[page]
            _move_entries(pool, offset + row, merged, length, position - row)
            row, length = position, length + position - row
            change_ranks[change] = new_ranks[count] + length
            if row < old_length and _is_equal(pool, offset + row, changes, change):
                row += 1
            else:
                _copy_entry(changes, change, merged, length)
                length += 1
            change += 1
        tail_start, length = length, length + old_length - row
        previous_length = new_ranks[count] - new_ranks[max(count - 1, 0)]
        joins_previous = count > 0 and previous_length + length <= fill
        if page_count and 0 < length <= capacity and not joins_previous:
            if tail_start != row:
                _move_entries(pool, offset + row, pool, offset + tail_start, old_length - row)
            _move_entries(merged, head_length, pool, offset + head_length, tail_start - head_length)
            if head_length:
                _copy_entry(first_entries, page, new_entries, count)
            else:
                _copy_entry(pool, offset, new_entries, count)
            new_offsets[count], new_ranks[count + 1] = offset, new_ranks[count] + length
            count, page = count + 1, page + 1
            continue
        _move_entries(pool, offset, merged, 0, head_length)
        _move_entries(pool, offset + row, merged, tail_start, old_length - row)
        if page_count:
            free_offsets[free_count], free_count, page = offset, free_count + 1, page + 1
        if joins_previous:
            _move_entries(merged, 0, pool, new_offsets[count - 1] + previous_length, length)
            new_ranks[count] += length
            continue
        part_count = min(length, 1) if length <= capacity else -(-length // fill)
        for part in range(part_count):
            first, last = length * part // part_count, length * (part + 1) // part_count
            free_count -= 1
            new_offsets[count] = free_offsets[free_count]
            new_ranks[count + 1] = new_ranks[count] + last - first
            _move_entries(merged, first, pool, new_offsets[count], last - first)
            _copy_entry(merged, first, new_entries, count)
            count += 1


def sort_entries(entries: Entries) -> Entries:
    order = sort_columns(
        [pa.array(np.ascontiguousarray(words)) for words in entries.T], ["ASC"] * entries.shape[1]
    )
    return entries.take(order, axis=0)


class OrderedIndex:
    """An entry's *rank* is the number of smaller entries."""

    def __init__(self, word_count: int) -> None:
        self._capacity = PAGE_CAPACITY
        self._memory = mmap.mmap(-1, 1, mmap.MAP_PRIVATE)  # It grows without a copy.
        self._pool = self._first_entries = np.empty((0, word_count), np.uint64)
        self._offsets = self._free_offsets = np.empty(0, np.int64)
        self._first_ranks = np.zeros(1, np.int64)
        self._free_count = 0

    def __len__(self) -> int:
        return int(self._first_ranks[-1])

    def toggle_entries(self, changes: Entries) -> Indexes:
        """Remove those of the sorted, distinct `changes` that are in the set, and add the others.

        Returns what `find_ranks(changes)` would afterwards.
        """
        ranks = self.find_ranks(changes)
        if len(changes) == 0:
            return ranks
        touched_count = min(len(changes), len(self._offsets))
        self._reserve_pages(2 * touched_count + len(changes) // (self._capacity * 3 // 4) + 1)
        self._offsets, self._first_entries, self._first_ranks, self._free_count = _apply_changes(
            self._pool,
            self._offsets,
            self._first_entries,
            self._first_ranks,
            changes,
            ranks,
            np.empty((self._capacity + len(changes), changes.shape[1]), np.uint64),
            self._free_offsets,
            self._free_count,
            self._capacity,
        )
        return ranks

    def find_ranks(self, keys: Entries, hints: Indexes | None = None) -> Indexes:
        """`hints` are any ranks. One that is near its key's result saves a search."""
        if hints is None or len(self) == 0:
            return _find_ranks(self._pool, self._offsets, self._first_entries, self._first_ranks, keys)
        ranks = _scan_ranks(self._pool, self._offsets, self._first_ranks, keys, hints)
        [rows] = (ranks < 0).nonzero()
        ranks[rows] = self.find_ranks(keys.take(rows, axis=0))
        return ranks

    def read_entries(self, ranks: Indexes) -> Entries:
        return _read_entries(self._pool, self._offsets, self._first_ranks, ranks)

    def _reserve_pages(self, page_count: int) -> None:
        """The free pages are a stack with the new ones at its bottom, so those stay untouched memory."""
        if page_count <= self._free_count:
            return
        old_size, word_count = self._pool.shape
        size = old_size * 5 // 4 // self._capacity * self._capacity + page_count * self._capacity
        del self._pool  # A mapping cannot move while an array uses it.
        try:
            self._memory.resize(8 * size * word_count)
        except BufferError:  # Numba's compiler leaves the arguments of a first call in reference cycles.
            gc.collect()
            self._memory.resize(8 * size * word_count)
        finally:
            words = np.frombuffer(self._memory, np.uint64, len(self._memory) // 8 // word_count * word_count)
            self._pool = words.reshape(-1, word_count)
        if self._pool.nbytes >= _MIN_HUGE_PAGE_POOL_SIZE:
            with suppress(OSError):  # The kernel may have no transparent huge pages.
                self._memory.madvise(mmap.MADV_HUGEPAGE)
        added = np.arange(old_size, size, self._capacity)[::-1]
        free = np.concatenate([added, self._free_offsets[: self._free_count]])
        self._free_count = len(free)
        self._free_offsets = np.pad(free, (0, len(self._offsets)))
