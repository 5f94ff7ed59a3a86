"""The query budget of one source shard, and the retries of requests that the source throttles."""

import random
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from crossfeed.model.errors import TransientError

ResultT = TypeVar("ResultT")

# Requests that leave evenly spaced arrive with jitter, and the source counts arrivals.
_BUDGET_SHARE = 0.95
_FIRST_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0
_STARVATION_SECONDS = 2.0
THROTTLING_TIMEOUT_SECONDS = 20.0


class ThrottledError(TransientError):
    """The source has refused a request, without running it, because of its rate or concurrency limit."""

    def __init__(self, message: str, retry_after_seconds: float = 0.0) -> None:
        super().__init__(
            message, "Lower the source's max_queries_per_second or backfill_parallelism, or raise its limit."
        )
        self.retry_after_seconds = retry_after_seconds


class RateLimiter:
    """Spaces requests evenly across threads, so that no window exceeds `requests_per_second`."""

    def __init__(self, requests_per_second: float | None) -> None:
        self._interval = 1 / (requests_per_second * _BUDGET_SHARE) if requests_per_second else 0.0
        self._next_start = 0.0
        self._reserved_until = 0.0
        self._lock = threading.Lock()

    def acquire(self) -> None:
        """Block until one more request may be sent."""
        with self._lock:
            now = time.monotonic()
            start = max(now, self._next_start)
            self._next_start = start + self._interval
        if start > now:
            time.sleep(start - now)

    def retry_fairly(self, request: Callable[[], ResultT]) -> ResultT:
        """Like `retry_throttled`. New requests wait for the next attempt of one that is long refused.

        They have no backoff yet, so they would otherwise take all capacity that the source frees.
        """
        if (delay := self._reserved_until - time.monotonic()) > 0:
            time.sleep(delay)
        starved_at = time.monotonic() + _STARVATION_SECONDS

        def send_once() -> ResultT:
            try:
                return request()
            except ThrottledError:
                if (now := time.monotonic()) > starved_at:
                    self._reserved_until = now + 1.25 * _MAX_BACKOFF_SECONDS
                raise

        return retry_throttled(send_once)


def retry_throttled(request: Callable[[], ResultT], timeout: float = THROTTLING_TIMEOUT_SECONDS) -> ResultT:
    """Repeat `request` with exponential backoff and jitter while it raises `ThrottledError`."""
    deadline, backoff = time.monotonic() + timeout, _FIRST_BACKOFF_SECONDS
    while True:
        try:
            return request()
        except ThrottledError as error:
            delay = max(error.retry_after_seconds, backoff * random.uniform(0.5, 1))
            if time.monotonic() + delay > deadline:
                raise
        time.sleep(delay)
        backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
