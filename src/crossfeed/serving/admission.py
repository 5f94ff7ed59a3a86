"""Limits on running statements: how many at once, for how long, and how to cancel one."""

import asyncio
import concurrent.futures
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import TypeVar

from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState, translate_transient_errors

POLL_INTERVAL_SECONDS = 0.05
LONG_QUERY_SECONDS = 1.0
_LOOKUP_SECONDS = 0.03

ResultT = TypeVar("ResultT")


class Cancellation:
    """Stops a session's current statement, on request or at its deadline. Thread-safe.

    `admitted_at` is when the statement got the slot that it holds, or infinity.
    """

    def __init__(self) -> None:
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
        try:
            yield
        finally:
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


class AdmissionQueue:
    """A first-in, first-out semaphore with `slot_count` slots, whose waiters can be canceled.

    A query that has run for `LONG_QUERY_SECONDS` moves to one of `slot_count` further slots, if one is free.
    So short queries wait behind long ones only when those have taken both sets.

    `scan_seconds` totals the time for which finished queries held slots, beyond what a lookup takes.
    """

    def __init__(self, slot_count: int) -> None:
        self._lock = threading.Lock()
        self._slot_count = slot_count
        self.scan_seconds = 0.0
        self._waiters: deque[threading.Event] = deque()
        self._granted_at: dict[threading.Event, float] = {}

    @contextmanager
    def hold_slot(self, cancellation: Cancellation, is_continuation: bool = False) -> Iterator[None]:
        """Wait for a slot. A query that has already returned rows (`is_continuation`) goes first."""
        granted = threading.Event()
        with self._lock:
            self._waiters.insert(0 if is_continuation else len(self._waiters), granted)
        try:
            self._grant_slots()
            while not granted.wait(4 * POLL_INTERVAL_SECONDS):
                cancellation.raise_if_canceled()
                self._grant_slots()
            cancellation.admitted_at = time.monotonic()
            yield
        finally:
            cancellation.admitted_at = math.inf
            with self._lock:
                if granted_at := self._granted_at.pop(granted, None):
                    self.scan_seconds += max(time.monotonic() - granted_at - _LOOKUP_SECONDS, 0)
                else:
                    self._waiters.remove(granted)
            self._grant_slots()

    def _grant_slots(self) -> None:
        with self._lock:
            now = time.monotonic()
            long_count = sum(now - start >= LONG_QUERY_SECONDS for start in self._granted_at.values())
            capacity = self._slot_count + min(long_count, self._slot_count)
            while self._waiters and len(self._granted_at) < capacity:
                self._granted_at[self._waiters[0]] = now
                self._waiters.popleft().set()
