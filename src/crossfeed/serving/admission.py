"""Limits on running statements: how many at once, for how long, and how to cancel one."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from crossfeed.serving.errors import FatalSqlError, SqlError, SqlState

POLL_INTERVAL_SECONDS = 0.05


class Cancellation:
    """Stops a session's current statement, on request or at its deadline. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._error: SqlError | None = None
        self._deadline = math.inf
        self._interrupt: Callable[[], None] | None = None
        self._interruptible_since = 0.0

    @property
    def running_seconds(self) -> float:
        """The time spent in the current `allow_interrupt`, or 0 outside it."""
        return time.monotonic() - self._interruptible_since if self._interrupt else 0.0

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
            if self._interrupt and self._get_error():
                self._interrupt()

    @contextmanager
    def allow_interrupt(self, interrupt: Callable[[], None]) -> Iterator[None]:
        """Call `interrupt` if the statement is canceled during the body, and then raise the cause."""
        self.raise_if_canceled()
        self._interruptible_since = time.monotonic()
        self._interrupt = interrupt
        try:
            yield
        finally:
            with self._lock:
                self._interrupt = None
            self.raise_if_canceled()

    def _get_error(self) -> SqlError | None:
        if self._error is None and time.monotonic() > self._deadline:
            return SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout")
        return self._error


class AdmissionQueue:
    """A first-in, first-out semaphore with `slot_count` slots, whose waiters can be canceled."""

    def __init__(self, slot_count: int) -> None:
        self._lock = threading.Lock()
        self._free_slot_count = slot_count
        self._waiters: deque[threading.Event] = deque()

    @contextmanager
    def hold_slot(self, cancellation: Cancellation, is_continuation: bool) -> Iterator[None]:
        """Wait for a slot. A query that has already returned rows (`is_continuation`) goes first."""
        granted = threading.Event()
        with self._lock:
            self._waiters.insert(0 if is_continuation else len(self._waiters), granted)
            self._grant_slots()
        try:
            while not granted.wait(4 * POLL_INTERVAL_SECONDS):
                cancellation.raise_if_canceled()
            yield
        finally:
            with self._lock:
                if granted.is_set():
                    self._free_slot_count += 1
                    self._grant_slots()
                else:
                    self._waiters.remove(granted)

    def _grant_slots(self) -> None:
        while self._free_slot_count and self._waiters:
            self._free_slot_count -= 1
            self._waiters.popleft().set()
