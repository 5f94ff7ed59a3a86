"""Immutable arrays that move to disk when they do not all fit in memory.

The files are not memory-mapped, because the operating system could then drop a page and read it again
unchecked. An array enters shared memory in one place, where its checksum is verified, so a scan of resident
arrays verifies nothing (journal/decisions/serving/serving-store.md). A scan that holds an array keeps it
valid through an eviction.
"""

import os
import secrets
import threading
import time
import weakref
from collections import deque
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import get_array, view_buffer
from crossfeed.columnar.checksum import compute_checksum
from crossfeed.model.errors import CacheCorruptionError, LocalDiskError, report_corruption
from crossfeed.serving.shared_memory import allocate_shared, share_array
from crossfeed.serving.store.sharing import UsageCounter, call_owner, republish
from crossfeed.storage.encoding import deserialize_table, serialize_table

_EVICTED_SHARE = 0.05  # Of the limit, beyond the excess, so that the next reads need no eviction.
_USE_HALF_LIFE_SECONDS = 600.0


def _compute_checksum(data: pa.Buffer) -> int:
    return compute_checksum(view_buffer(data, np.dtype(np.uint8), 0, data.size), 0)


def _attach_address(array: pa.Array) -> tuple[pa.Array, int]:
    return array, array.buffers()[-1].address


def _get_rank(buffer: "Buffer") -> tuple[int, int]:
    """The greatest is evicted first."""
    return -buffer.use_count, buffer.size


class BufferPool:
    """Keeps the most often used `max_bytes` of all tables' unpinned buffers in memory. Thread-safe.

    Ranking by the latest use would let one scan of a cold column replace the columns that all queries read.
    """

    def __init__(self, directory: Path, max_bytes: int) -> None:
        with suppress(OSError):  # A full disk is reported when a buffer is written.
            directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.max_bytes = max_bytes
        self._decayed_at = time.monotonic()
        self._resident: weakref.WeakSet[Buffer] = weakref.WeakSet()
        self._resident_bytes = 0
        # A destructor may run in any thread, even in one that holds the lock.
        self.freed_sizes: deque[int] = deque()
        self._lock = threading.Lock()
        self.write_lock = threading.RLock()

    def count_resident_bytes(self) -> int:
        with self._lock:
            while self.freed_sizes:
                self._resident_bytes -= self.freed_sizes.pop()
            return self._resident_bytes

    def add_resident(self, buffer: "Buffer", array: pa.Array) -> tuple[pa.Array, int]:
        with self._lock:
            if buffer.resident is None:
                buffer.resident, buffer.used_at = _attach_address(array), time.monotonic()
                if not buffer.is_pinned:
                    self._resident.add(buffer)
                    self._resident_bytes += buffer.size
            return buffer.resident

    def has_space(self, byte_count: int) -> bool:
        return self.count_resident_bytes() + byte_count <= self.max_bytes * (1 - _EVICTED_SHARE)

    def evict_buffers(self) -> None:
        """Return to within `max_bytes`. Raises LocalDiskError."""
        if self.count_resident_bytes() <= self.max_bytes:
            return
        with self.write_lock:
            with self._lock:
                buffers = list(self._resident)
            if half_life_count := int((time.monotonic() - self._decayed_at) / _USE_HALF_LIFE_SECONDS):
                self._decayed_at = time.monotonic()
                for buffer in buffers:
                    buffer.use_count >>= half_life_count
            buffers.sort(key=_get_rank)
            while buffers and not self.has_space(0):
                self.evict_buffer(buffers.pop())

    def evict_unused_buffers(self, byte_count: float, max_use_time: float) -> None:
        """Evict up to `byte_count` that no reader has used since `max_use_time`. Raises LocalDiskError."""
        with self.write_lock:
            with self._lock:
                buffers = [buffer for buffer in self._resident if buffer.used_at < max_use_time]
            buffers.sort(key=_get_rank)
            while buffers and byte_count > 0:
                byte_count -= buffers[-1].size
                self.evict_buffer(buffers.pop())

    def evict_buffer(self, buffer: "Buffer") -> None:
        buffer.write_file()
        self.remove_buffer(buffer, keeps_array=False)

    def remove_buffer(self, buffer: "Buffer", keeps_array: bool) -> None:
        with self._lock:
            buffer.is_pinned |= keeps_array
            if buffer in self._resident:
                buffer.resident = buffer.resident if keeps_array else None
                self._resident.remove(buffer)
                self._resident_bytes -= buffer.size
        if not keeps_array:
            republish(buffer)


class BufferGroup:
    """The buffers of one table. `is_damaged` is set when one of them cannot be read."""

    def __init__(self, pool: BufferPool) -> None:
        self.pool = pool
        self.is_damaged = False


class BufferFile(NamedTuple):
    """`size` is that of the array in memory."""

    name: str
    checksum: int
    size: int

    def check_contents(self, data: bytes) -> bytes:
        """Return `data`, or raise CacheCorruptionError."""
        if _compute_checksum(pa.py_buffer(data)) != self.checksum:
            raise CacheCorruptionError(f"the saved file {self.name} is corrupt")
        return data


class Buffer(UsageCounter):
    """An unsliced array, given as such or as a file in the pool's directory. The file is deleted with it.

    A reader's replica has no group and no file. It asks the writer for an array that is not resident.
    """

    def __init__(self, group: BufferGroup, contents: pa.Array | BufferFile) -> None:
        self.resident: tuple[pa.Array, int] | None = None
        self.use_count, self.used_at = 0, 0.0
        self.is_pinned = False
        self.group = group
        self._file = contents if isinstance(contents, BufferFile) else None
        if isinstance(contents, BufferFile):
            self.size = contents.size
        else:
            self.size = contents.get_total_buffer_size()
            group.pool.add_resident(self, share_array(contents))

    def __getstate__(self) -> tuple[pa.Array | None, int]:
        resident = self.resident
        return resident[0] if resident else None, self.size

    def __setstate__(self, state: tuple[pa.Array | None, int]) -> None:
        array, self.size = state
        self.resident = None if array is None else _attach_address(array)
        self.use_count, self.is_pinned, self._file = 0, True, None

    def take_usage(self) -> int:
        use_count, self.use_count = self.use_count, 0
        return use_count

    def add_usage(self, usage: int) -> None:
        self.use_count += usage
        self.used_at = time.monotonic()

    def __del__(self) -> None:
        if self.resident and not self.is_pinned:
            self.group.pool.freed_sizes.append(self.size)
        if self._file:
            (self.directory / self._file.name).unlink(missing_ok=True)

    @property
    def directory(self) -> Path:
        return self.group.pool.directory

    def load_array(self) -> tuple[pa.Array, int]:
        """Return the array and the address of its values. Raises CacheCorruptionError."""
        self.use_count += 1
        return self.resident or _attach_address(call_owner(self, Buffer._make_resident))

    def _make_resident(self) -> pa.Array:
        if not (resident := self.resident):
            pool = self.group.pool
            with suppress(LocalDiskError):  # The writer reports it.
                pool.evict_buffers()
            resident = pool.add_resident(self, self._read_file())
            republish(self)
        return resident[0]

    def pin_array(self) -> int:
        """Keep the array in memory, outside the pool's limit. Return the address of its values."""
        self.group.pool.remove_buffer(self, keeps_array=True)
        return self.load_array()[1]

    def write_file(self) -> BufferFile:
        """Return the buffer's file, which the first call writes. Raises LocalDiskError."""
        with self.group.pool.write_lock:
            if self._file is None:
                assert self.resident is not None
                data, name = serialize_table(pa.table({"values": self.resident[0]})), secrets.token_hex(12)
                try:
                    self.directory.mkdir(parents=True, exist_ok=True)  # The cache may have been deleted.
                    (self.directory / name).write_bytes(data)
                except OSError as error:
                    (self.directory / name).unlink(missing_ok=True)
                    raise LocalDiskError(
                        f"cannot write to the disk that caches the views: {error.strerror}",
                        "Free space in storage.local_directory.",
                    ) from None
                self._file = BufferFile(name, _compute_checksum(data), self.size)
            return self._file

    def _read_file(self) -> pa.Array:
        assert self._file is not None
        with suppress(OSError), (self.directory / self._file.name).open("rb") as file:
            data = pa.py_buffer(contents := allocate_shared(os.fstat(file.fileno()).st_size, np.uint8))
            file.readinto(contents.data)
            if _compute_checksum(data) == self._file.checksum:
                return get_array(deserialize_table(data), "values")
        self.group.is_damaged = True
        raise report_corruption(self.directory)
