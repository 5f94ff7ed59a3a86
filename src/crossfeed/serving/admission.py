"""Limits on running statements: how many at once, for how long, and how to cancel one."""

import asyncio
import bisect
import concurrent.futures
import math
import threading
import time
import zlib
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import TypeVar

from crossfeed.serving.errors import (
    FatalSqlError,
    OverloadError,
    SqlError,
    SqlState,
    translate_transient_errors,
)
from crossfeed.serving.node_state import NodeState, QueueEntry, WorkClass
from crossfeed.serving.usage import CpuMeter

POLL_INTERVAL_SECONDS = 0.05
LONG_QUERY_SECONDS = 1.0
MIN_USER_QUERY_COUNT = 12
_NODE_POLL_INTERVAL, _WAITER_POLL_INTERVAL = 0.005, 1.0
_MAX_QUEUE_AGE = 0.25  # The waiters of a paused reader must not keep their turn.
_MAX_CONSIDERED_WAITER_COUNT, _MAX_SHARED_WAITER_COUNT = 4, 8
_OVERLOAD_TIMEOUT_DIVISOR = 10
_LARGE_DURATION_FACTOR = 10
_TIME_SLICE_SECONDS = 0.025

ResultT = TypeVar("ResultT")
_current_cancellation: ContextVar["Cancellation | None"] = ContextVar("cancellation", default=None)
_current_slice: ContextVar[threading.Event | None] = ContextVar("time slice", default=None)


def end_time_slice() -> None:
    """Let the next admitted query of this process start, because this thread is about to wait."""
    if has_ended := _current_slice.get():
        has_ended.set()


def check_cancellation() -> None:
    """Raise if this thread is in the `allow_interrupt` of a canceled statement. Long Python loops call it."""
    if cancellation := _current_cancellation.get():
        cancellation.raise_if_canceled()


class Cancellation:
    """Stops a session's current statement, on request or at its deadline. Thread-safe.

    `admitted_at` is when the statement got the slot that it holds, or infinity. `thread_id` is the kernel's
    id of the thread that holds it.
    """

    def __init__(self, user_name: str = "") -> None:
        self.user_name = user_name
        self.admitted_at = math.inf
        self.thread_id = 0
        self.is_queued = False
        self._lock = threading.Lock()
        self._error: SqlError | None = None
        self._deadline = math.inf
        self._interrupts: list[Callable[[], None]] = []
        self._interruptible_since = 0.0

    @property
    def running_seconds(self) -> float:
        """The time spent in the current `allow_interrupt`, or 0 outside it."""
        return time.monotonic() - self._interruptible_since if self._interrupts else 0.0

    def start_statement(self, timeout_seconds: float) -> None:
        """Start the timeout, and discard a cancel request that arrived between statements."""
        with self._lock:
            self._deadline = time.monotonic() + timeout_seconds if timeout_seconds else math.inf
            if not isinstance(self._error, FatalSqlError):
                self._error = None

    def cancel_statement(self, error: SqlError) -> None:
        with self._lock:
            if not isinstance(self._error, FatalSqlError):
                self._error = error
        self.interrupt_if_canceled()

    def raise_if_canceled(self) -> None:
        if error := self._get_error():
            raise error.copy()

    def interrupt_if_canceled(self) -> None:
        """Must be called periodically, since DuckDB forgets an interrupt that comes before a query starts."""
        with self._lock:
            for interrupt in self._interrupts if self._get_error() else ():
                interrupt()

    @contextmanager
    def allow_interrupt(self, interrupt: Callable[[], None]) -> Iterator[None]:
        """Call `interrupt` if the statement is canceled during the body, and then raise the cause."""
        self.raise_if_canceled()
        if not self._interrupts:
            self._interruptible_since = time.monotonic()
        self._interrupts.append(interrupt)
        token = _current_cancellation.set(self)
        try:
            yield
        finally:
            _current_cancellation.reset(token)
            with self._lock:
                self._interrupts.remove(interrupt)
            self.raise_if_canceled()

    def wait_for_coroutine(
        self, coroutine: Coroutine[None, None, ResultT], loop: asyncio.AbstractEventLoop
    ) -> ResultT:
        """Run `coroutine` in another thread's `loop`, until it ends or the statement is canceled."""
        future = asyncio.run_coroutine_threadsafe(coroutine, loop)
        try:
            while not concurrent.futures.wait([future], POLL_INTERVAL_SECONDS).done:
                self.raise_if_canceled()
            with translate_transient_errors():
                return future.result()
        finally:
            future.cancel()

    def _get_error(self) -> SqlError | None:
        if self._error is None and time.monotonic() > self._deadline:
            return SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout")
        return self._error


@dataclass(eq=False)
class _Request:
    """A lower `priority` goes first."""

    user_id: int
    priority: float
    is_first: bool = False
    wakeup: threading.Event = field(default_factory=threading.Event)
    granted_at: float = 0.0


@dataclass(eq=False)
class Slot:
    """What a running query holds. It has no `request` while it waits for another queue."""

    queue: "AdmissionQueue"
    request: _Request | None
    cancellation: Cancellation
    is_continuation: bool
    cpu_meter: AbstractContextManager[None]

    def move_to(self, queue: "AdmissionQueue", max_wait_seconds: float) -> None:
        """Release the slot, and then wait for one of `queue`. Raises OverloadError."""
        self.release_request()
        with self.pause_query():
            self.request = queue._acquire_slot(self.cancellation, self.is_continuation, max_wait_seconds)
            self.queue = queue

    def release_request(self) -> None:
        if request := self.request:
            self.request = None
            self.queue._remove_request(request)

    @contextmanager
    def pause_query(self) -> Iterator[None]:
        """The query waits in the body, so no CPU time and no growth of memory is its own."""
        self.cancellation.admitted_at = math.inf
        self.cpu_meter.__exit__(None, None, None)
        try:
            yield
        finally:
            self.cpu_meter.__enter__()
            self.cancellation.admitted_at = time.monotonic()


class _TimeSlices:
    """Starts a thread's work once its predecessor's has ended, or has run for `_TIME_SLICE_SECONDS`.

    Arrow and NumPy release the GIL in nearly every call, so short concurrent queries would hand it over
    hundreds of times each (journal/decisions/serving/query-overhead.md).
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._has_ended, self._deadline = threading.Event(), 0.0

    @contextmanager
    def hold_slice(self) -> Iterator[None]:
        with self._lock:
            self._has_ended.wait(self._deadline - time.monotonic())
            self._has_ended = has_ended = threading.Event()
            self._deadline = time.monotonic() + _TIME_SLICE_SECONDS
        _current_slice.set(has_ended)
        try:
            yield
        finally:
            has_ended.set()


class AdmissionQueue:
    """Limits how many queries run at once, so that no user's queries make another's wait for long.

    `slot_count` short queries run at once, and one more of a user who has none. A query that has run for
    `LONG_QUERY_SECONDS` frees its slot. All queries of one user have a limit, and those of all users twice
    that. The user with the fewest running queries goes first, and otherwise the order is that of arrival.

    With `node_state`, this holds for the queues of all readers together. Each decides by itself, from the
    others' entries, so two queries that arrive within microseconds may both get the last slot. A reader has
    one interpreter, so among a user's queries, that of the reader which runs the fewest goes first.

    A query fails after `timeout_seconds` in the queue. Once the queue has not been empty for that long, it
    is no burst that waiting would absorb, and a tenth of the timeout applies.

    In the queue of `WorkClass.LARGE`, a query keeps its slot `_LARGE_DURATION_FACTOR` times as long, and
    while any query waits for memory. A query fails at once if its user already has `max_waiter_count` waiting
    in this process.
    """

    def __init__(
        self,
        slot_count: int,
        max_user_query_count: int | None = None,
        timeout_seconds: float = math.inf,
        node_state: NodeState | None = None,
        measures_cpu: bool = False,
        work_class: WorkClass = WorkClass.SHORT,
        max_waiter_count: float = math.inf,
    ) -> None:
        self.work_class = work_class
        self._max_waiter_count = max_waiter_count
        self._cpu_meter = CpuMeter() if measures_cpu else nullcontext()
        self._lock = threading.Lock()
        self._slot_count = slot_count
        self._max_user_query_count = max_user_query_count or max(2 * slot_count, MIN_USER_QUERY_COUNT)
        self._timeout_seconds = timeout_seconds
        self._node_state = node_state
        self._waiting: deque[_Request] = deque()
        self._running: list[_Request] = []
        self._reserved: dict[Cancellation, _Request] = {}
        self._time_slices = _TimeSlices()
        self._was_empty_at = self._rejected_at = -math.inf

    @property
    def is_overloaded(self) -> bool:
        """Whether a query has lately been refused, and others still wait."""
        return bool(self._waiting) and time.monotonic() - self._rejected_at < self._timeout_seconds

    @property
    def waiter_count(self) -> int:
        """Those of this process."""
        return len(self._waiting)

    @contextmanager
    def hold_slot(
        self, cancellation: Cancellation, is_continuation: bool = False, max_wait_seconds: float = math.inf
    ) -> Iterator[None]:
        """Wait for a slot. Raises OverloadError, at the latest after `max_wait_seconds`.

        A query of which a part has run (`is_continuation`) goes first, and the queue's timeout spares it.
        """
        request = self._reserved.pop(cancellation, None) or self._acquire_slot(
            cancellation, is_continuation, max_wait_seconds
        )
        slot = Slot(self, request, cancellation, is_continuation, self._cpu_meter)
        try:
            cancellation.admitted_at, cancellation.thread_id = request.granted_at, threading.get_native_id()
            with self._time_slices.hold_slice(), self._cpu_meter, self._track_slot(slot, max_wait_seconds):
                yield
        finally:
            cancellation.admitted_at = math.inf
            slot.release_request()

    @contextmanager
    def reserve_slot(self, cancellation: Cancellation) -> Iterator[None]:
        """Wait now for the slot of the body's first `hold_slot`, so that a refused query is never planned."""
        self._reserved[cancellation] = self._acquire_slot(cancellation, is_continuation=False)
        try:
            yield
        finally:
            if request := self._reserved.pop(cancellation, None):
                self._remove_request(request)

    def _track_slot(self, slot: Slot, max_wait_seconds: float) -> AbstractContextManager[None]:
        """Lets a subclass use `slot` while the query runs."""
        return nullcontext()

    def _acquire_slot(
        self, cancellation: Cancellation, is_continuation: bool, max_wait_seconds: float = math.inf
    ) -> _Request:
        now = time.monotonic()
        request = _Request(zlib.crc32(cancellation.user_name.encode()), -1 / now if is_continuation else now)
        try:
            with self._lock:
                self._was_empty_at = self._was_empty_at if self._waiting else now
                bisect.insort(self._waiting, request, key=lambda item: item.priority)
                if request in self._list_first_waiters():
                    self._grant_slots()
                if not (request.granted_at or is_continuation):
                    self._check_waiter_count(request)
            if not request.granted_at:
                cancellation.is_queued = True
                end_time_slice()
                self._wait_for_slot(
                    request, cancellation, math.inf if is_continuation else now, now + max_wait_seconds
                )
        except BaseException:
            self._remove_request(request)
            raise
        finally:
            cancellation.is_queued = False
        return request

    def _remove_request(self, request: _Request) -> None:
        with self._lock:
            if request.granted_at:
                self._running.remove(request)
            else:
                self._waiting.remove(request)
            self._grant_slots()
            if self._waiting and not self._running:
                self._waiting[0].wakeup.set()

    def _wait_for_slot(
        self, request: _Request, cancellation: Cancellation, arrived_at: float, deadline: float
    ) -> None:
        """The first waiter notices when a query has become long, or has ended in another reader."""
        with cancellation.allow_interrupt(request.wakeup.set):
            while not request.granted_at:
                # Each poll takes the GIL from this reader's running queries.
                is_idle = self._node_state and not self._running
                first_interval = _NODE_POLL_INTERVAL if is_idle else POLL_INTERVAL_SECONDS
                interval = first_interval if request.is_first else _WAITER_POLL_INTERVAL
                request.wakeup.wait(min(interval, deadline - time.monotonic()))
                request.wakeup.clear()
                cancellation.raise_if_canceled()
                with self._lock:
                    if request.is_first and not request.granted_at:
                        self._grant_slots()
                    if not request.granted_at:
                        self._check_timeout((now := time.monotonic()) - arrived_at)
                        if now >= deadline:
                            raise OverloadError("no slot is free", self.waiter_count)

    def _check_waiter_count(self, request: _Request) -> None:
        max_count, is_same_user = (
            self._max_waiter_count,
            (item.user_id == request.user_id for item in self._waiting),
        )
        if self.waiter_count > max_count and sum(is_same_user) > max_count:
            cause = f"{max_count} large queries of this user already wait in one reader process"
            raise OverloadError(cause, self.waiter_count)

    def _check_timeout(self, waited_seconds: float) -> None:
        now, timeout = time.monotonic(), self._timeout_seconds
        is_overloaded = now - self._was_empty_at > timeout or now - self._rejected_at < timeout
        if waited_seconds > (timeout / _OVERLOAD_TIMEOUT_DIVISOR if is_overloaded else timeout):
            self._rejected_at = now
            cause = f"the query has waited {waited_seconds:.1f} s for other queries"
            raise OverloadError(cause, self.waiter_count)

    def _grant_slots(self) -> None:
        if self._waiting:
            for request in self._choose_requests():
                self._waiting.remove(request)
                self._running.append(request)
                request.granted_at = time.monotonic()
                request.wakeup.set()
        if self._waiting and not (first := self._waiting[0]).is_first:
            first.is_first = True
            first.wakeup.set()
        if self._node_state:
            waiting = self._list_first_waiters()[:_MAX_SHARED_WAITER_COUNT]
            self._node_state.write_queue(
                list(map(_get_entry, self._running)), list(map(_get_entry, waiting)), self.work_class
            )

    def _choose_requests(self) -> list[_Request]:
        """Return this process's share of the waiters that can start now."""
        now, state = time.monotonic(), self._node_state
        own_entries = list(map(_get_entry, (*self._running, *self._list_first_waiters())))
        queues = [
            own_entries,
            *(state.read_other_queues(now - _MAX_QUEUE_AGE, self.work_class) if state else ()),
        ]
        counts, short_counts, waiters = Counter[float](), [0] * len(queues), []
        short_since = now - self._compute_slot_seconds()
        for index, entries in enumerate(queues):
            for user_id, priority, granted_at in entries:
                if granted_at:
                    counts[user_id] += 1
                    short_counts[index] += granted_at > short_since
                else:
                    waiters.append((user_id, index, priority))
        chosen: list[_Request] = []
        while waiters and (short_count := sum(short_counts)) <= self._slot_count:
            waiter = min(
                waiters, key=lambda item: (counts[item[0]], item[2] >= 0, short_counts[item[1]], item[2])
            )
            user_id, index, priority = waiter
            max_count = self._max_user_query_count if short_count < self._slot_count else 1
            if counts[user_id] >= max_count or counts.total() >= 2 * self._max_user_query_count:
                break
            waiters.remove(waiter)
            counts[user_id] += 1
            short_counts[index] += 1
            if not index:
                is_match = (
                    item for item in self._waiting if (item.user_id, item.priority) == (user_id, priority)
                )
                chosen.append(next(item for item in is_match if item not in chosen))
        return chosen

    def _compute_slot_seconds(self) -> float:
        """Return for how long a running query counts toward `slot_count`."""
        if self.work_class != WorkClass.LARGE:
            return LONG_QUERY_SECONDS
        if self._node_state and self._node_state.count_memory_waiters():
            return math.inf  # A further query could only wait too, in FIFO order instead of by user.
        return _LARGE_DURATION_FACTOR * LONG_QUERY_SECONDS

    def _list_first_waiters(self) -> list[_Request]:
        """Return the first few of each user. Only these can start next, however long the queue is."""
        if len(self._waiting) <= _MAX_CONSIDERED_WAITER_COUNT:
            return list(self._waiting)
        waiters: dict[int, list[_Request]] = defaultdict(list)
        for request in self._waiting:
            waiters[request.user_id].append(request)
        return [
            request for requests in waiters.values() for request in requests[:_MAX_CONSIDERED_WAITER_COUNT]
        ]


def _get_entry(request: _Request) -> QueueEntry:
    return request.user_id, request.priority, request.granted_at
