"""Limits on running statements: how many at once, for how long, and how to cancel one."""

import asyncio
import concurrent.futures
import math
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import TypeVar

from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState, translate_transient_errors

POLL_INTERVAL_SECONDS = 0.05
LONG_QUERY_SECONDS = 1.0
MIN_USER_QUERY_COUNT = 12
_LONG_WRITE_SECONDS = 4.0  # An ordinary write from S3 on a busy node takes over a second.
_TIME_SLICE_SECONDS = 0.025

ResultT = TypeVar("ResultT")
_current_cancellation: ContextVar["Cancellation | None"] = ContextVar("cancellation", default=None)


def check_cancellation() -> None:
    """Raise if this thread is in the `allow_interrupt` of a canceled statement. Long Python loops call it."""
    if cancellation := _current_cancellation.get():
        cancellation.raise_if_canceled()


class Cancellation:
    """Stops a session's current statement, on request or at its deadline. Thread-safe.

    `admitted_at` is when the statement got the slot that it holds, or infinity.
    """

    def __init__(self, user_name: str = "") -> None:
        self.user_name = user_name
        self.admitted_at = math.inf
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
            raise error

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
    user_name: str
    wakeup: threading.Event = field(default_factory=threading.Event)
    granted_at: float = 0.0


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
        try:
            yield
        finally:
            has_ended.set()


class AdmissionQueue:
    """Limits how many queries run at once, so that no user's queries make another's wait for long.

    `slot_count` short queries run at once, and one more of a user who has none. A query that has run for
    `LONG_QUERY_SECONDS` frees its slot. All queries of one user have a limit, and those of all users twice
    that. The user with the fewest running queries goes first, and otherwise the order is that of arrival.
    """

    def __init__(self, slot_count: int, max_user_query_count: int | None = None) -> None:
        self._lock = threading.Lock()
        self._slot_count = slot_count
        self._max_user_query_count = max_user_query_count or max(2 * slot_count, MIN_USER_QUERY_COUNT)
        self._waiting: deque[_Request] = deque()
        self._running: list[_Request] = []
        self._time_slices = _TimeSlices()
        self._write_start_times: dict[object, float] = {}

    @contextmanager
    def prefer_writer(self) -> Iterator[None]:
        """Admit one query per user once the body has run for long. Queries compete with it for the GIL."""
        self._write_start_times[key := object()] = time.monotonic()
        try:
            with self._time_slices.hold_slice():
                yield
        finally:
            del self._write_start_times[key]
            self._grant_slots()

    @contextmanager
    def hold_slot(self, cancellation: Cancellation, is_continuation: bool = False) -> Iterator[None]:
        """Wait for a slot. A query that has already returned rows (`is_continuation`) goes first."""
        request = _Request(cancellation.user_name)
        with self._lock:
            self._waiting.insert(0 if is_continuation else len(self._waiting), request)
        try:
            self._grant_slots()
            if not request.granted_at:
                self._wait_for_slot(request, cancellation)
            cancellation.admitted_at = request.granted_at
            with self._time_slices.hold_slice():
                yield
        finally:
            cancellation.admitted_at = math.inf
            with self._lock:
                if request.granted_at:
                    self._running.remove(request)
                else:
                    self._waiting.remove(request)
            self._grant_slots()

    def _wait_for_slot(self, request: _Request, cancellation: Cancellation) -> None:
        """Waiters notice when a query has become long. In a long queue, each checks less often."""
        with cancellation.allow_interrupt(request.wakeup.set):
            while not request.wakeup.wait(POLL_INTERVAL_SECONDS * min(4 + len(self._waiting), 60)):
                cancellation.raise_if_canceled()
                self._grant_slots()

    def _grant_slots(self) -> None:
        with self._lock:
            while self._waiting and (request := self._choose_request()):
                self._waiting.remove(request)
                self._running.append(request)
                request.granted_at = time.monotonic()
                request.wakeup.set()

    def _choose_request(self) -> _Request | None:
        long_before = time.monotonic() - LONG_QUERY_SECONDS
        short_count = sum(request.granted_at > long_before for request in self._running)
        if short_count > self._slot_count or len(self._running) >= 2 * self._max_user_query_count:
            return None
        counts = Counter(request.user_name for request in self._running)
        request = min(self._waiting, key=lambda request: counts[request.user_name])
        write_started_at = min(self._write_start_times.copy().values(), default=math.inf)
        has_capacity = (
            short_count < self._slot_count and time.monotonic() - write_started_at < _LONG_WRITE_SECONDS
        )
        user_limit = self._max_user_query_count if has_capacity else 1
        return request if counts[request.user_name] < user_limit else None
