"""Keeps cheap queries from waiting for heavy ones.

A query's cost is known only once its scans are planned. So each query of a view starts in the first of three
classes. Before it does more work than its class allows, it releases its slot and queues for one of a later
class. A query therefore waits only for queries of its own class.

| `WorkClass` | Work |
|---|---|
| `SHORT` | Planning, lookups, kept results and scans of few rows |
| `SCAN` | Scans of many rows, with little memory that is available at once |
| `LARGE` | Work that needs more memory. It waits for that too, and is split if it gets only a part |
"""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from crossfeed.serving.admission import (
    LONG_QUERY_SECONDS,
    MIN_USER_QUERY_COUNT,
    POLL_INTERVAL_SECONDS,
    AdmissionQueue,
    Slot,
    end_time_slice,
)
from crossfeed.serving.errors import OverloadError
from crossfeed.serving.memory_budget import MemoryBudget
from crossfeed.serving.node_state import NodeState, WorkClass
from crossfeed.serving.store.instance import QueryLimits

MAX_SHORT_ROW_COUNT = 2**22
"""The kernel reads so many rows in about 10 ms."""
MAX_UNRESERVED_BYTES, MAX_SCAN_BYTES = 16 << 20, 128 << 20
_MAX_SPLIT_COUNT = 4  # Each part may read all rows again.
_WAITERS_PER_LARGE_SLOT = 16

_current_work: ContextVar["_Work | None"] = ContextVar("work", default=None)


def admit_work(row_count: float, byte_count: float = 0, can_split: bool = False) -> float:
    """Wait until this thread's query may read `row_count` rows, and use `byte_count` until its slot ends.

    Return the bytes that it must keep within if it got fewer, which needs `can_split`, and else infinity.
    In a pool's thread this does nothing, since the query's own thread has called it. Raises OverloadError.
    """
    if (row_count > MAX_SHORT_ROW_COUNT or byte_count > MAX_UNRESERVED_BYTES) and (
        work := _current_work.get()
    ):
        return work.admit_work(byte_count, can_split)
    return math.inf


def get_work_class() -> WorkClass:
    work = _current_work.get()
    return work.slot.queue.work_class if work else WorkClass.SHORT


class QueryQueue(AdmissionQueue):
    """The queue of `WorkClass.SHORT`, whose queries may call `admit_work`.

    A large query may run for longer than `timeout_seconds`, so a wait of that length shows no overload.
    The queue of those is bounded by its length instead.
    """

    def __init__(
        self, limits: QueryLimits, timeout_seconds: float, node_state: NodeState, budget: MemoryBudget
    ) -> None:
        user_count = max(2 * limits.large_query_count, limits.slot_count, MIN_USER_QUERY_COUNT)
        super().__init__(limits.slot_count, user_count, timeout_seconds, node_state, measures_cpu=True)
        self.budget = budget
        self.max_query_bytes = limits.memory_bytes
        self.scan_queue = AdmissionQueue(
            limits.slot_count, user_count, timeout_seconds, node_state, work_class=WorkClass.SCAN
        )
        waiter_count = math.ceil(_WAITERS_PER_LARGE_SLOT * limits.large_slot_count / limits.process_count)
        self.large_queue = AdmissionQueue(
            limits.large_slot_count,
            user_count,
            node_state=node_state,
            work_class=WorkClass.LARGE,
            max_waiter_count=waiter_count if timeout_seconds < math.inf else math.inf,
        )

    @contextmanager
    def _track_slot(self, slot: Slot, max_wait_seconds: float) -> Iterator[None]:
        outer_work = _current_work.get()
        _current_work.set(work := _Work(self, slot, max_wait_seconds))
        try:
            yield
        finally:
            _current_work.set(outer_work)
            work.release_memory()


class _Work:
    """The class and the reserved memory of one running query."""

    def __init__(self, queues: QueryQueue, slot: Slot, max_wait_seconds: float) -> None:
        self.slot = slot
        self._queues = queues
        self._max_wait_seconds = max_wait_seconds
        self._started_at = time.monotonic()
        self._reserved_bytes, self._is_reservation_large = 0, False

    def admit_work(self, byte_count: float, can_split: bool) -> float:
        queues = self._queues
        if time.monotonic() - self._started_at > LONG_QUERY_SECONDS:  # A refusal would discard its work.
            self._max_wait_seconds, self.slot.is_continuation = math.inf, True
        max_bytes = int(min(byte_count, queues.max_query_bytes)) if byte_count > MAX_UNRESERVED_BYTES else 0
        if byte_count <= MAX_SCAN_BYTES:
            self._enter_queue(queues.scan_queue)
            if max_bytes <= self._reserved_bytes:
                return math.inf
            if queues.budget.try_reserve_bytes(max_bytes - self._reserved_bytes):
                self._reserved_bytes = max_bytes
                return math.inf
        self._enter_queue(queues.large_queue)
        split_bytes = max(queues.max_query_bytes // _MAX_SPLIT_COUNT, MAX_SCAN_BYTES)
        min_bytes = min(max_bytes, split_bytes) if can_split else max_bytes
        if min_bytes > self._reserved_bytes:
            self._wait_for_memory(min_bytes, max_bytes)
        return self._reserved_bytes if self._reserved_bytes < max_bytes else math.inf

    def release_memory(self) -> None:
        if self._reserved_bytes:
            self._queues.budget.release_bytes(self._reserved_bytes, self._is_reservation_large)
            self._reserved_bytes, self._is_reservation_large = 0, False

    def _enter_queue(self, queue: AdmissionQueue) -> None:
        if queue.work_class > self.slot.queue.work_class:
            self.release_memory()
            self.slot.move_to(queue, self._max_wait_seconds)

    def _wait_for_memory(self, min_bytes: int, max_bytes: int) -> None:
        def wait() -> None:
            end_time_slice()
            time.sleep(POLL_INTERVAL_SECONDS)
            cancellation.raise_if_canceled()
            if time.monotonic() > deadline:
                raise OverloadError("no memory is free", self._queues.large_queue.waiter_count + 1)

        cancellation, deadline = self.slot.cancellation, time.monotonic() + self._max_wait_seconds
        self.release_memory()  # Two queries that each held a part could wait for each other.
        cancellation.is_queued = True
        try:
            with self.slot.pause_query():
                self._reserved_bytes = self._queues.budget.reserve_large(min_bytes, max_bytes, wait)
                self._is_reservation_large = True
        finally:
            cancellation.is_queued = False
