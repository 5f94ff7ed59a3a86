"""Numbers that the processes of a serving node share without messages.

Each has one process that writes it, so there is no lock that a paused or killed process could hold. Only
`update_count` affects answers. It is read after a system call that follows its write, which orders the two.
"""

import math
import mmap
import time
from collections.abc import Sequence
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
    WRITER_BYTES = 3  # With the shared heap, and with all processes that are no readers.
    MIN_SNAPSHOT_TIME = 4  # Older snapshots hold too much memory, and must be released.


class ReaderField(IntEnum):
    HEARTBEAT_AT = 0
    PRIVATE_BYTES = 1
    GROWTH_BYTES = 2  # Since the start of its oldest running query.
    UNSPILLABLE_BYTES = 3
    IDLE_STREAM_COUNT = 4
    RESERVED_BYTES = 5
    BASELINE_BYTES = 6  # `PRIVATE_BYTES` without the queries that have reserved memory.
    LARGE_RESERVATION_COUNT = 7
    RESERVATION_REQUESTED_AT = 8  # By its oldest query that waits for memory, or 0.
    MEMORY_WAITER_COUNT = 9


class WorkClass(IntEnum):
    """Each has an admission queue of its own. `crossfeed.serving.work_classes` defines them."""

    SHORT = 0
    SCAN = 1
    LARGE = 2


class NodeState:
    """One process's mapping of the file `descriptor`, or of a new one. A reader has a `reader_index`."""

    def __init__(self, process_count: int = 1, descriptor: int | None = None, reader_index: int = 0) -> None:
        shapes = [
            (len(NodeField),),
            (process_count, len(ReaderField)),
            (len(WorkClass), process_count, 3),  # Running queries, entries, and the time of the write.
            (len(WorkClass), process_count, MAX_QUEUE_ENTRY_COUNT, 3),
        ]
        ends = np.cumsum(list(map(math.prod, shapes)))
        self.descriptor = (
            create_memory_file("crossfeed-state", 8 * ends[-1]) if descriptor is None else descriptor
        )
        parts = np.split(np.frombuffer(mmap.mmap(self.descriptor, 0), np.float64), ends[:-1])
        self.values, self.readers, self._queue_headers, self._queues = map(np.reshape, parts, shapes)
        self.own = self.readers[reader_index]
        self._reader_index = reader_index

    def get_time(self) -> float:
        return time.monotonic() + float(self.values[NodeField.CLOCK_OFFSET])

    def compute_total(self, field: ReaderField, own_value: float) -> float:
        """Set this reader's value, and return the sum of all readers'."""
        self.own[field] = own_value
        return sum(self.readers[:, field].tolist())

    def has_maximum(self, field: ReaderField) -> bool:
        return bool(self.own[field] >= self.readers[:, field].max())

    def clear_reader(self, index: int) -> None:
        self.readers[index] = self._queue_headers[:, index] = 0

    def find_active_readers(self) -> np.ndarray:
        """Return a mask without the paused readers, whose slots and turns must not block the others."""
        heartbeats = self.readers[:, ReaderField.HEARTBEAT_AT]
        is_active = (heartbeats == 0) | (heartbeats > time.monotonic() - _MAX_HEARTBEAT_AGE)
        is_active[self._reader_index] = True
        return is_active

    def count_working_queries(self, min_class: WorkClass = WorkClass.SHORT) -> int:
        """Count those that have a slot of at least `min_class`, and do not wait for memory."""
        return int(self._queue_headers[min_class:, :, 0].sum()) - self.count_memory_waiters()

    def count_memory_waiters(self) -> int:
        return int(self.readers[:, ReaderField.MEMORY_WAITER_COUNT].sum())

    def write_queue(
        self, running: list[QueueEntry], waiting: list[QueueEntry], work_class: WorkClass = WorkClass.SHORT
    ) -> None:
        if entries := (running + waiting)[:MAX_QUEUE_ENTRY_COUNT]:
            self._queues[work_class, self._reader_index, : len(entries)] = entries
        self._queue_headers[work_class, self._reader_index] = len(running), len(entries), time.monotonic()

    def read_other_queues(self, min_update_time: float, work_class: WorkClass) -> list[list[QueueEntry]]:
        """The waiting queries of a reader that has not written since `min_update_time` are left out."""
        queues = []
        for index, row in enumerate(self._queue_headers[work_class].tolist()):
            running_count, entry_count, updated_at = row
            if entry_count and index != self._reader_index:
                is_current = updated_at >= min_update_time
                if is_current or self.find_active_readers()[index]:
                    count = entry_count if is_current else running_count
                    queues.append(self._queues[work_class, index, : int(count)].tolist())
        return queues
