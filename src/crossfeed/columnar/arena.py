"""Growable byte arrays in memory-mapped temporary files, so that the kernel decides what stays in memory.

The files have no name, so they vanish with their process, and nothing is ever recovered from them. Space is
reserved by `pwrite` before the mapping touches it. So a full disk raises an error instead of SIGBUS, except
on a copy-on-write file system, where an overwrite needs space too.

The kernel may evict a page and read it again between any two accesses, and the disk may return other bytes.
So a user of an arena copies what it reads, verifies the copy against a checksum, and uses only the copy.
"""

import mmap
import os
import secrets
import tempfile
import weakref
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numba
import numpy as np

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.intrinsics import get_address, madvise, mincore
from crossfeed.model.errors import CacheCorruptionError, LocalDiskError, report_corruption

_PADDING_SIZE = 128  # Kernels access several whole words, also at the last byte.
_HUGE_PAGE_SIZE = 2 << 20
_ZEROS = memoryview(bytes(_HUGE_PAGE_SIZE))
_PAGE_SIZE = mmap.PAGESIZE
_WILL_NEED = mmap.MADV_WILLNEED
_MAX_READ_SIZE = 128 << 10  # Linux truncates a request to the device's read-ahead size, by default this.
_READ_AHEAD_SIZE = 2 << 20
# One key in so many is checked for residency: normally, and for some accesses after a page was missing.
_SPARSE_SAMPLE_INTERVAL, _DENSE_SAMPLE_INTERVAL = 1024, 64
_DENSE_SAMPLE_COUNT = 64
_MAX_UNSAMPLED_KEY_COUNT = 4096

_directory: Path | None = None
_min_file_size = 0


def set_arena_directory(directory: Path | None, min_file_size: int = 4 << 20) -> None:
    """Make this process keep each arena of `min_file_size` bytes or more in a file in `directory`."""
    global _directory, _min_file_size
    _directory, _min_file_size = directory, min_file_size


def build_corruption_error() -> CacheCorruptionError:
    return report_corruption(_directory)


@numba.njit(cache=True, nogil=True)
def _are_pages_resident(data: np.ndarray, offsets: np.ndarray, status: np.ndarray) -> bool:
    for offset in offsets:
        mincore((get_address(data) + offset) & -_PAGE_SIZE, 1, get_address(status))
        if not status[0] & 1:
            return False
    return True


@numba.njit(cache=True, nogil=True)
def _request_pages(data: np.ndarray, starts: np.ndarray, ends: np.ndarray) -> None:
    """Start reading the ascending byte ranges from disk, without waiting for them."""
    requested_end = 0
    for index in range(len(starts)):
        start = max(starts[index] & -_PAGE_SIZE, requested_end)
        requested_end = (ends[index] + _PAGE_SIZE - 1) & -_PAGE_SIZE
        for offset in range(start, requested_end, _MAX_READ_SIZE):
            madvise(get_address(data) + offset, min(requested_end - offset, _MAX_READ_SIZE), _WILL_NEED)


@numba.njit(inline="always")
def read_ahead(array: np.ndarray, address: int, requested_end: int) -> int:
    """Request the pages that a scan of `array` needs after `address`. Return the new `requested_end`."""
    if requested_end > address + _READ_AHEAD_SIZE:
        return requested_end
    end = get_address(array) + array.nbytes
    start = max(requested_end, address & -_PAGE_SIZE)
    if array.nbytes < _READ_AHEAD_SIZE or start >= end:
        return end + 2 * _READ_AHEAD_SIZE
    madvise(start, min(end - start, _MAX_READ_SIZE), _WILL_NEED)
    return start + _MAX_READ_SIZE


def compile_paging_kernels() -> None:
    """Call the kernels that only an arena in a file uses."""
    data, offsets = np.zeros(1, np.uint8), np.empty(0, np.int64)
    _are_pages_resident(data, offsets, data)
    _request_pages(data, offsets, offsets)


class Arena:
    """The first `size` bytes of `data` are allocated. An allocation may replace `data`.

    Attributes:
        salt: A random seed for checksums, so that the pages of another arena do not pass as this one's.
    """

    def __init__(self) -> None:
        self.data = np.zeros(_PADDING_SIZE, np.uint8)
        self.size = 0
        self.salt = secrets.randbits(62)
        self._mapping: mmap.mmap | None = None
        self._descriptor: int | None = None
        self._reserved_size = 0
        self._unsampled_key_count = 0
        self._dense_samples_left = 0

    @property
    def is_in_file(self) -> bool:
        return self._mapping is not None

    def allocate(self, size: int) -> int:
        """Append `size` zero bytes, and return their offset. Raises `LocalDiskError` if the disk is full."""
        required_size = self.size + size + _PADDING_SIZE
        capacity = max(required_size, 2 * self.size)
        if self._mapping or (_directory and required_size >= _min_file_size):
            try:
                descriptor = self._reserve_file_space(required_size)
                if not self._mapping or required_size > len(self.data):
                    self._map_file(descriptor, capacity + -capacity % _HUGE_PAGE_SIZE)
            except OSError as error:
                raise LocalDiskError(
                    f"cannot extend a cache file in {_directory}: {error.strerror}",
                    "Free space there, or stop Crossfeed, move that directory to a larger disk, and set "
                    "storage.local_directory to it.",
                ) from error
        elif required_size > len(self.data):
            self._move_data(np.zeros(capacity, np.uint8))
        self.size += size
        return self.size - size

    def release(self, offset: int, size: int) -> None:
        """Free the disk space of the whole pages in a range that is no longer used."""
        skipped_size = -offset % _PAGE_SIZE
        if self._mapping and size >= skipped_size + _PAGE_SIZE:
            with suppress(OSError):  # Not every file system can punch holes.
                self._mapping.madvise(
                    mmap.MADV_REMOVE, offset + skipped_size, (size - skipped_size) & -_PAGE_SIZE
                )

    def prefetch(
        self, keys: np.ndarray, find_ranges: Callable[[np.ndarray], tuple[Indexes, Indexes]]
    ) -> None:
        """If a sample of `keys` is not in memory, read the byte ranges of all of them concurrently.

        Page faults would read them one at a time, which is about 40 times slower
        (journal/decisions/engine/worker-state.md).
        """
        if not self._mapping:
            return
        self._unsampled_key_count += len(keys)
        if self._dense_samples_left > 0:
            interval = _DENSE_SAMPLE_INTERVAL
        elif self._unsampled_key_count > _MAX_UNSAMPLED_KEY_COUNT:
            interval = 1 + _SPARSE_SAMPLE_INTERVAL * len(keys) // self._unsampled_key_count
        else:
            return
        self._unsampled_key_count = 0
        self._dense_samples_left -= 1
        if not _are_pages_resident(self.data, find_ranges(keys[::interval])[0], np.zeros(1, np.uint8)):
            self._dense_samples_left = _DENSE_SAMPLE_COUNT
            _request_pages(self.data, *map(np.sort, find_ranges(keys)))

    def _move_data(self, data: np.ndarray) -> None:
        data[: self.size] = self.data[: self.size]
        self.data = data

    def _reserve_file_space(self, size: int) -> int:
        if self._descriptor is None:
            assert _directory is not None
            _directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            with tempfile.TemporaryFile(dir=_directory) as file:
                self._descriptor = os.dup(file.fileno())
            weakref.finalize(self, os.close, self._descriptor)
        # Aligned writes of this size let the page cache use huge pages.
        while self._reserved_size < size:
            zeros = _ZEROS[self._reserved_size % _HUGE_PAGE_SIZE :]
            self._reserved_size += os.pwrite(self._descriptor, zeros, self._reserved_size)
        return self._descriptor

    def _map_file(self, descriptor: int, capacity: int) -> None:
        os.ftruncate(descriptor, max(capacity, self._reserved_size))
        mapping = mmap.mmap(descriptor, capacity)
        mapping.madvise(mmap.MADV_RANDOM)
        if self._mapping:
            self.data = np.frombuffer(mapping, np.uint8)
        else:
            self._move_data(np.frombuffer(mapping, np.uint8))
        self._mapping = mapping
