"""Arrays that a node's writer allocates and its readers map.

They are *extents* of one sparse file in memory, which each process maps once. No disk backs it, so a page
whose checksum was verified is never read again. An extent is freed with its last array.
"""

import ctypes
import math
import mmap
import os
import pickle
import threading
import weakref
from collections import defaultdict, deque
from functools import cache
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike

MIN_SHARED_BYTES = 2048
"""A smaller array is private, and readers get copies."""
# Extents have sizes that are powers of two and are not coalesced. Only the pages in use take memory.
_ADDRESS_SPACE_BYTES = 32 * os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE

# Unlike `mmap.madvise`, this releases the GIL.
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


class MemoryRange:
    """`np.asarray` of it refers to it as its base.

    The array is always marked writable, because Numba would compile each kernel again for read-only ones.
    """

    def __init__(self, address: int, size: int) -> None:
        self.__array_interface__ = {"data": (address, False), "shape": (size,), "typestr": "|u1"}


class SharedMapping:
    """The file `descriptor`, mapped at `address`."""

    def __init__(self, descriptor: int, is_writable: bool = False) -> None:
        self.descriptor = descriptor
        self._mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ | mmap.PROT_WRITE * is_writable)
        self._mapping.madvise(mmap.MADV_DONTDUMP)  # A core dump would allocate every page.
        self.address, self.size = get_buffer_address(self._mapping), len(self._mapping)
        with _mappings_lock:
            _mappings.add(self)

    def find_offset(self, buffer: Any) -> int | None:
        """Return where `buffer` starts in the file, or None if it is in other memory."""
        offset = get_buffer_address(buffer) - self.address
        return offset if 0 <= offset < self.size else None


class SharedHeap(SharedMapping):
    """Thread-safe."""

    def __init__(self) -> None:
        super().__init__(create_memory_file("crossfeed-store", _ADDRESS_SPACE_BYTES), is_writable=True)
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._end = self.address
        self._free_addresses: dict[int, deque[int]] = defaultdict(deque)

    def allocate_zeros(self, size: int) -> np.ndarray:
        capacity = max(1 << (size - 1).bit_length(), mmap.PAGESIZE)
        with self._lock:
            if free_addresses := self._free_addresses[capacity]:
                address = free_addresses.pop()
            elif self._end + capacity <= self.address + self.size:
                address, self._end = self._end, self._end + capacity
            else:
                raise MemoryError(f"the shared heap of {self.size} bytes has no extent of {capacity} bytes")
        return np.asarray(_Extent(self, address, size, capacity))

    def free_extent(self, address: int, capacity: int) -> None:
        """It takes no lock, because a destructor may run in a thread that holds one."""
        if os.getpid() == self._process_id and _madvise(address, capacity, mmap.MADV_REMOVE) == 0:
            self._free_addresses[capacity].append(address)


class _Extent(MemoryRange):
    def __init__(self, heap: SharedHeap, address: int, size: int, capacity: int) -> None:
        super().__init__(address, size)
        self._heap, self._address, self._capacity = heap, address, capacity

    def __del__(self) -> None:
        self._heap.free_extent(self._address, self._capacity)


_mappings: weakref.WeakSet[SharedMapping] = weakref.WeakSet()
_mappings_lock = threading.Lock()
_create_heap = cache(SharedHeap)
_creation_lock = threading.Lock()
os.register_at_fork(after_in_child=_create_heap.cache_clear)


def get_shared_heap() -> SharedHeap:
    with _creation_lock:
        return _create_heap()


def create_memory_file(name: str, size: int) -> int:
    os.ftruncate(descriptor := os.memfd_create(name), size)
    return descriptor


def get_buffer_address(buffer: Any) -> int:
    return int(pa.py_buffer(buffer).address)


def allocate_shared(shape: int | tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
    """Return zeros. An element must not change after readers have been given it."""
    size = int(math.prod(shape) if isinstance(shape, tuple) else shape) * np.dtype(dtype).itemsize
    if size < MIN_SHARED_BYTES:
        return np.zeros(shape, dtype)
    return get_shared_heap().allocate_zeros(size).view(dtype).reshape(shape)


def copy_to_shared(array: np.ndarray) -> np.ndarray:
    (result := allocate_shared(array.shape, array.dtype))[...] = array
    return result


def write_shared_array(array: np.ndarray, data: memoryview) -> None:
    """Copy `data` to the start of `array`, also if this process maps it read-only. Raises OSError."""
    assert data.nbytes <= array.nbytes
    with _mappings_lock:
        mappings = list(_mappings)
    [(descriptor, offset)] = (
        (item.descriptor, offset) for item in mappings if (offset := item.find_offset(array)) is not None
    )
    written_size = 0
    while written_size < data.nbytes:
        written_size += os.pwrite(descriptor, data[written_size:], offset + written_size)


def share_buffer(buffer: pickle.PickleBuffer) -> np.ndarray:
    """Return the bytes of `buffer`, as a copy unless they are in the shared heap."""
    data = np.frombuffer(buffer.raw(), np.uint8)
    return copy_to_shared(data) if get_shared_heap().find_offset(data) is None else data


def share_array(array: pa.Array) -> pa.Array:
    """Return an equal array whose large buffers are in the shared heap."""
    heap = get_shared_heap()
    if all(
        not item or item.size < MIN_SHARED_BYTES or heap.find_offset(item) is not None
        for item in array.buffers()
    ):
        return array
    buffers: list[pickle.PickleBuffer] = []
    data = pickle.dumps(array, 5, buffer_callback=buffers.append)
    return pickle.loads(data, buffers=map(share_buffer, buffers))
