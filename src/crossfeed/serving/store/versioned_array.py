"""An array that changes with each version, and that the kernel needs in contiguous memory.

A version's array is never changed. Once nothing refers to it, its memory becomes that of a later version, by
replaying the changes since. So a version costs time in proportion to its changes, and not to the array.
"""

import threading
import time
import weakref
from collections import deque
from typing import NamedTuple

import numpy as np

from crossfeed.columnar.arrays import Indexes
from crossfeed.serving.shared_memory import MemoryRange, allocate_shared

_MIN_RECYCLED_BYTES = 1 << 18
_MAX_COPY_COUNT = 64  # A query node keeps the versions of 10 s.
_COPIED_ELEMENTS_PER_CHANGE = 32  # With more changes, a sequential copy is faster than replaying them.


class _Lease(MemoryRange):
    """The base of a version's array, and of all arrays that are made from that."""

    def __init__(self, memory: np.ndarray) -> None:
        super().__init__(memory.ctypes.data, memory.nbytes)
        self._memory = memory
        self.size = memory.nbytes


_replacement_times: weakref.WeakKeyDictionary[_Lease, float] = weakref.WeakKeyDictionary()
_replacement_lock = threading.Lock()


def list_replaced_arrays() -> list[tuple[float, int]]:
    """Return when each array that only old versions hold was replaced, and its size. The oldest is first."""
    with _replacement_lock:
        return [(replaced_at, lease.size) for lease, replaced_at in _replacement_times.items()]


class _Copy(NamedTuple):
    """`changed_indexes` are those in which `memory` differed from the preceding copy."""

    memory: np.ndarray
    lease: weakref.ref[_Lease]
    changed_indexes: Indexes


class VersionedArray:
    """For one thread at a time."""

    def __init__(self) -> None:
        self.current: np.ndarray = np.zeros(1, np.uint8)
        self._copies: deque[_Copy] = deque(maxlen=_MAX_COPY_COUNT)

    def set_values(self, length: int, indexes: Indexes, values: np.ndarray) -> np.ndarray:
        """Return the array with `length` elements and with `values` at `indexes`. It is new if it differs."""
        old = self.current
        if len(old) == length and np.array_equal(old[indexes], values):
            return old
        if self._copies and (old_lease := self._copies[-1].lease()):
            with _replacement_lock:
                _replacement_times[old_lease] = time.monotonic()
        is_similar = (len(old), old.dtype) == (length, values.dtype)
        if not is_similar or len(indexes) * _COPIED_ELEMENTS_PER_CHANGE > length:
            self._copies.clear()
        has_predecessor = bool(self._copies)
        if (memory := self._recycle_memory()) is None:
            memory = allocate_shared(length, values.dtype)
            memory[: len(old)] = old[:length]
        memory[indexes] = values
        self.current = memory
        if memory.nbytes >= _MIN_RECYCLED_BYTES:
            self.current = np.asarray(lease := _Lease(memory)).view(memory.dtype)
            self._copies.append(
                _Copy(memory, weakref.ref(lease), indexes if has_predecessor else indexes[:0])
            )
        return self.current

    def _recycle_memory(self) -> np.ndarray | None:
        """Return the newest unused memory, with the current values. Older memory is then not needed."""
        unused = [index for index, copy in enumerate(self._copies) if copy.lease() is None]
        if not unused:
            return None
        for _ in range(unused[-1]):
            self._copies.popleft()
        memory = self._copies.popleft().memory
        for copy in self._copies:
            memory[copy.changed_indexes] = self.current[copy.changed_indexes]
        return memory
