"""The writer's part of the memory budget: it measures the node, and frees what the writer holds.

Rows that can be read from disk again are the only large part that shrinks at no risk, so they take whatever
the rest leaves. Kept results and the change log follow, as shares of the rows' limit.
"""

import os
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

import psutil

from crossfeed.model.errors import LocalDiskError
from crossfeed.serving.memory_budget import MemoryBudget, measure_private_memory, measure_proportional_memory
from crossfeed.serving.node_state import NodeField, NodeState, ReaderField
from crossfeed.serving.shared_memory import get_shared_heap
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.versioned_array import list_replaced_arrays

READER_NAME, FORK_SERVER_NAME = "crossfeed-query", "crossfeed-forks"
_INTERVAL, _HELPER_INTERVAL = 0.25, 5.0
_RELEASE_CHECK_COUNT = 12
"""After so many checks, readers have released an evicted array, and the measurements show it."""
_MIN_ROW_SHARE, _MIN_ROW_BYTES = 0.25, 512 << 20
"""Rows that are in use keep the greater of these. With less, reading them again costs too much."""
_QUERY_SHARE = 0.125
"""Of the limit. Rows that no query has read for `_UNUSED_SECONDS` are evicted to keep this available."""
_UNUSED_SECONDS = 60.0
_MIN_REPLACED_SHARE = 0.125
"""Of the limit. Old versions that hold less are not why memory is short."""


class MemoryControl:
    def __init__(self, state: NodeState, limit_bytes: int, pool: BufferPool) -> None:
        self._state = state
        self._budget = MemoryBudget(state, limit_bytes)
        self._pool = pool
        self._max_row_bytes = pool.max_bytes
        self._resident_sizes: deque[int] = deque(maxlen=_RELEASE_CHECK_COUNT)
        self._check_count = self._helper_bytes = 0

    def start_threads(self) -> None:
        """Eviction writes files, which must not delay the measurements."""

        def repeat_call(function: Callable[[], None], interval: float) -> None:
            while True:
                with suppress(OSError, LocalDiskError):  # The next version reports a full disk.
                    function()
                time.sleep(interval)

        for arguments in (
            (self._measure_writer, _INTERVAL),
            (self._measure_helpers, _HELPER_INTERVAL),
            (self.free_memory, _INTERVAL),
        ):
            threading.Thread(target=repeat_call, args=arguments, name="memory-control", daemon=True).start()

    def free_memory(self) -> None:
        """Call it every `_INTERVAL`. Raises LocalDiskError."""
        budget, pool = self._budget, self._pool
        self._resident_sizes.append(resident_bytes := pool.count_resident_bytes())
        if (unused_bytes := budget.unused_bytes) < 0:
            resident_bytes = max(self._resident_sizes)
            self._expire_versions(-unused_bytes)
        row_bytes = max(resident_bytes + unused_bytes, _MIN_ROW_SHARE * budget.limit_bytes, _MIN_ROW_BYTES)
        pool.max_bytes = int(min(row_bytes, self._max_row_bytes))
        pool.evict_buffers()
        self._check_count += 1
        is_needed = unused_bytes < 0 or self._state.readers[:, ReaderField.RESERVED_BYTES].any()
        if is_needed and self._check_count >= _RELEASE_CHECK_COUNT:
            self._check_count = 0
            missing_bytes = _QUERY_SHARE * budget.limit_bytes - budget.available_bytes
            pool.evict_unused_buffers(missing_bytes, time.monotonic() - _UNUSED_SECONDS)

    def _expire_versions(self, byte_count: float) -> None:
        """Have the oldest snapshots released, until the arrays that only they hold have `byte_count`."""
        arrays = list_replaced_arrays()
        remaining_bytes = sum(size for _, size in arrays)
        kept_bytes = max(remaining_bytes - byte_count, _MIN_REPLACED_SHARE * self._budget.limit_bytes)
        for replaced_at, size in arrays:
            if remaining_bytes <= kept_bytes:
                return
            self._state.values[NodeField.MIN_SNAPSHOT_TIME] = replaced_at
            remaining_bytes -= size

    def _measure_writer(self) -> None:
        heap_bytes = 512 * os.fstat(get_shared_heap().descriptor).st_blocks
        self._state.values[NodeField.WRITER_BYTES] = (
            measure_private_memory() + heap_bytes + self._helper_bytes
        )

    def _measure_helpers(self) -> None:
        """Those are the fork server, with the pages that readers share with it, and PostgreSQL."""
        byte_count = 0
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error, OSError):
                if (name := process.name()) == FORK_SERVER_NAME:
                    byte_count += measure_private_memory(process.pid)
                elif name != READER_NAME:
                    byte_count += measure_proportional_memory(process.pid)
        self._helper_bytes = byte_count
