"""One budget for the measured memory of all of a node's processes.

Nothing has a fixed share of it. The writer measures itself, the shared heap and the helper processes, and
each reader measures itself, so caches, loads, old versions and results all count. A query that expects to
need much *reserves* it first, because its memory can be measured only once it is in use.
"""

import mmap
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from crossfeed.serving.node_state import NodeField, NodeState, ReaderField

_USABLE_SHARE = 0.95  # The rest is for what grows between two measurements.


def measure_private_memory(process_id: int | str = "self") -> int:
    """Return the resident bytes that are neither in the shared heap nor in a file. Raises OSError."""
    _, resident, shared, *_ = map(int, Path(f"/proc/{process_id}/statm").read_bytes().split())
    return (resident - shared) * mmap.PAGESIZE


def measure_proportional_memory(process_id: int | str = "self") -> int:
    """Return the process's share of the pages that no file backs. It visits each page. Raises OSError."""
    lines = map(str.split, Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines())
    return 1024 * sum(int(line[1]) for line in lines if line[0] in ("Pss_Anon:", "Pss_Shmem:"))


class MemoryBudget:
    """One process's access to the budget. Thread-safe."""

    def __init__(self, state: NodeState, limit_bytes: float) -> None:
        self.limit_bytes = limit_bytes
        self._state = state
        self._lock = threading.Lock()
        self._request_times: list[float] = []  # Of this reader's queries that wait for memory.

    @property
    def used_bytes(self) -> float:
        state = self._state
        return float(state.values[NodeField.WRITER_BYTES] + state.readers[:, ReaderField.PRIVATE_BYTES].sum())

    @property
    def unused_bytes(self) -> float:
        """Negative while memory is short. Everything that can be rebuilt or read again must then shrink."""
        return _USABLE_SHARE * self.limit_bytes - self.used_bytes

    @property
    def available_bytes(self) -> float:
        """`unused_bytes` without what running queries have reserved, and do not use yet."""
        rows = self._state.readers.copy()
        expected = rows[:, ReaderField.BASELINE_BYTES] + rows[:, ReaderField.RESERVED_BYTES]
        return self.unused_bytes - float(np.maximum(expected - rows[:, ReaderField.PRIVATE_BYTES], 0).sum())

    def record_private_bytes(self, byte_count: int) -> None:
        """Publish the measured memory of this reader."""
        own = self._state.own
        own[ReaderField.PRIVATE_BYTES] = byte_count
        if not own[ReaderField.RESERVED_BYTES] or byte_count < own[ReaderField.BASELINE_BYTES]:
            own[ReaderField.BASELINE_BYTES] = byte_count

    def try_reserve_bytes(self, byte_count: int) -> bool:
        """Reserve a small amount, if it is available now."""
        with self._lock:
            return self._try_add_bytes(byte_count, must_fit=True)

    def reserve_large(self, min_bytes: int, max_bytes: int, wait: Callable[[], None]) -> int:
        """Call `wait` until `min_bytes` are available, and return how many were reserved.

        Beyond `min_bytes`, a query gets half of what is available, so that smaller ones need not wait for it.
        Requests are served in FIFO order. Otherwise a reader with a queue of them would reserve the memory
        again before another has polled. One is always granted, besides those of paused readers.
        """
        with self._lock:
            self._request_times.append(requested_at := time.monotonic())
        try:
            while not (byte_count := self._try_reserve_large(min_bytes, max_bytes, requested_at)):
                wait()
            return byte_count
        finally:
            with self._lock:
                self._request_times.remove(requested_at)
                self._publish_requests()

    def release_bytes(self, byte_count: int, is_large: bool) -> None:
        with self._lock:
            self._state.own[ReaderField.RESERVED_BYTES] -= byte_count
            self._state.own[ReaderField.LARGE_RESERVATION_COUNT] -= is_large

    def _try_reserve_large(self, min_bytes: int, max_bytes: int, requested_at: float) -> int:
        with self._lock:
            state = self._state
            state.own[ReaderField.LARGE_RESERVATION_COUNT] += 1
            rows = state.readers[state.find_active_readers()]
            request_times = rows[:, ReaderField.RESERVATION_REQUESTED_AT]
            is_oldest = not ((request_times > 0) & (request_times < requested_at)).any()
            byte_count = int(min(max_bytes, max(min_bytes, self.available_bytes / 2)))
            has_others = rows[:, ReaderField.LARGE_RESERVATION_COUNT].sum() > 1
            if is_oldest and self._try_add_bytes(byte_count, must_fit=has_others):
                return byte_count
            state.own[ReaderField.LARGE_RESERVATION_COUNT] -= 1
            self._publish_requests()
            return 0

    def _try_add_bytes(self, byte_count: int, must_fit: bool) -> bool:
        """The addition precedes the check, so that of two concurrent readers at least one sees the other."""
        self._state.own[ReaderField.RESERVED_BYTES] += byte_count
        if must_fit and self.available_bytes < 0:
            self._state.own[ReaderField.RESERVED_BYTES] -= byte_count
            return False
        return True

    def _publish_requests(self) -> None:
        self._state.own[ReaderField.RESERVATION_REQUESTED_AT] = min(self._request_times, default=0)
        self._state.own[ReaderField.MEMORY_WAITER_COUNT] = len(self._request_times)
