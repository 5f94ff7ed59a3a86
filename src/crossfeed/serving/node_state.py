"""Numbers that the processes of a serving node share without messages.

Each has one process that writes it, so there is no lock that a paused or killed process could hold. Only
`update_count` affects answers. It is read after a system call that follows its write, which orders the two.
"""

import math
import mmap
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from enum import IntEnum

import numpy as np

from crossfeed.serving.shared_memory import create_memory_file

MAX_QUEUE_ENTRY_COUNT = 256
_MAX_HEARTBEAT_AGE = 5.0
QueueEntry = Sequence[float]
"""The id of a query's user, its priority, and when it got its slot, or 0."""


class NodeField(IntEnum):
    """The writer sets them."""

    UPDATE_COUNT = 0  # Rises before any reader is sent the update.
    CLOCK_OFFSET = 1  # The pipeline's time minus the monotonic time.
    IS_TIME_KNOWN = 2
    WRITER_BYTES = 3  # With the shared heap.


class ReaderField(IntEnum):
    HEARTBEAT_AT = 0
    PRIVATE_BYTES = 1
    GROWTH_BYTES = 2  # Since the start of its oldest running query.
    DUCKDB_BYTES = 3
    UNSPILLABLE_BYTES = 4
    IDLE_STREAM_COUNT = 5
    RESERVED_BYTES = 6  # By large scans.
    RESERVATION_REQUESTED_AT = 7  # By its oldest scan that waits for memory, or 0.
    RUNNING_COUNT = 8
    QUEUE_ENTRY_COUNT = 9
    QUEUE_UPDATED_AT = 10


class NodeState:
    """One process's mapping of the file `descriptor`, or of a new one. A reader has a `reader_index`."""

    def __init__(self, process_count: int = 1, descriptor: int | None = None, reader_index: int = 0) -> None:
        shapes = [
            (len(NodeField),),
            (process_count, len(ReaderField)),
            (process_count, MAX_QUEUE_ENTRY_COUNT, 3),
        ]
        ends = np.cumsum(list(map(math.prod, shapes)))
        self.descriptor = (
            create_memory_file("crossfeed-state", 8 * ends[-1]) if descriptor is None else descriptor
        )
        parts = np.split(np.frombuffer(mmap.mmap(self.descriptor, 0), np.float64), ends[:-1])
        self.values, self.readers, self._queues = map(np.reshape, parts, shapes)
        self.own = self.readers[reader_index]
        self._reader_index = reader_index
        self._reservation_lock = threading.Lock()
        self._request_times: list[float] = []  # Of this reader's scans that wait for memory.

    def get_time(self) -> float:
        return time.monotonic() + float(self.values[NodeField.CLOCK_OFFSET])

    def compute_total(self, field: ReaderField, own_value: float) -> float:
        """Set this reader's value, and return the sum of all readers'."""
        self.own[field] = own_value
        return sum(self.readers[:, field].tolist())

    def has_maximum(self, field: ReaderField) -> bool:
        return bool(self.own[field] >= self.readers[:, field].max())

    def count_running_queries(self) -> int:
        return int(sum(self.readers[:, ReaderField.RUNNING_COUNT].tolist()))

    @contextmanager
    def reserve_bytes(
        self, byte_count: int, max_node_bytes: float, wait: Callable[[], None]
    ) -> Iterator[None]:
        """Reserve memory for a large scan, and call `wait` while the node would pass `max_node_bytes`.

        Scans are admitted in FIFO order. Otherwise a reader with a queue of them would reserve the memory
        again before another has polled. One scan can always run, besides those of paused readers.
        """
        with self._reservation_lock:
            self._request_times.append(requested_at := time.monotonic())
        try:
            while not self._try_reserve_bytes(byte_count, max_node_bytes, requested_at):
                wait()
        finally:
            with self._reservation_lock:
                self._request_times.remove(requested_at)
                self.own[ReaderField.RESERVATION_REQUESTED_AT] = min(self._request_times, default=0)
        try:
            yield
        finally:
            with self._reservation_lock:
                self.own[ReaderField.RESERVED_BYTES] -= byte_count

    def write_queue(self, running: list[QueueEntry], waiting: list[QueueEntry]) -> None:
        if entries := (running + waiting)[:MAX_QUEUE_ENTRY_COUNT]:
            self._queues[self._reader_index, : len(entries)] = entries
        self.own[ReaderField.RUNNING_COUNT :] = len(running), len(entries), time.monotonic()

    def read_other_queues(self, min_update_time: float) -> list[list[QueueEntry]]:
        """The waiting queries of a reader that has not written since `min_update_time` are left out."""
        queues = []
        for index, row in enumerate(self.readers[:, ReaderField.RUNNING_COUNT :].tolist()):
            running_count, entry_count, updated_at = row
            if entry_count and index != self._reader_index:
                count = entry_count if updated_at >= min_update_time else running_count
                queues.append(self._queues[index, : int(count)].tolist())
        return queues

    def _try_reserve_bytes(self, byte_count: int, max_node_bytes: float, requested_at: float) -> bool:
        with self._reservation_lock:
            self.own[ReaderField.RESERVED_BYTES] += byte_count
            rows = self.readers.copy()
            reserved = rows[:, ReaderField.RESERVED_BYTES]
            reader_bytes = np.maximum(rows[:, ReaderField.PRIVATE_BYTES], reserved).sum()
            is_active = rows[:, ReaderField.HEARTBEAT_AT] > time.monotonic() - _MAX_HEARTBEAT_AGE
            is_active[self._reader_index] = True
            request_times = rows[is_active, ReaderField.RESERVATION_REQUESTED_AT]
            is_oldest = not ((request_times > 0) & (request_times < requested_at)).any()
            fits = self.values[NodeField.WRITER_BYTES] + reader_bytes <= max_node_bytes
            if is_oldest and (fits or reserved[is_active].sum() == byte_count):
                return True
            self.own[ReaderField.RESERVED_BYTES] -= byte_count
            self.own[ReaderField.RESERVATION_REQUESTED_AT] = min(self._request_times)
            return False
