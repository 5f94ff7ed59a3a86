"""The query budget of one source shard, and the retries of requests that the source throttles."""

import math
import random
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from crossfeed.model.errors import TransientError
from crossfeed.sources.shared_budget import SharedBudget
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.pipeline_storage import PipelineStorage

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
    """Spaces requests evenly across threads, so that no window exceeds `requests_per_second`.

    With a `budget`, the rate is this process's current share of that.
    """

    def __init__(self, requests_per_second: float | None, budget: SharedBudget | None = None) -> None:
        self._rate = requests_per_second
        self._budget = budget
        self._last_start = -math.inf
        self._reserved_until = 0.0
        self._lock = threading.Lock()
        self._thread_state = threading.local()

    def acquire(self) -> None:
        """Block until one more request may be sent."""
        if self._rate is None:
            return
        called_at, reserved_rate = time.monotonic(), math.inf
        # A start that was reserved before another process joined the budget is too early.
        while (rate := self._budget.fetch_rate() if self._budget else self._rate) < reserved_rate:
            with self._lock:
                now, reserved_rate = time.monotonic(), rate
                previous = max(self._last_start, self._budget.joined_at if self._budget else -math.inf)
                start = self._last_start = max(now, previous + 1 / (rate * _BUDGET_SHARE))
            if start > now:
                time.sleep(start - now)
        self._thread_state.wait_seconds = self.get_thread_wait_seconds() + time.monotonic() - called_at

    def get_thread_wait_seconds(self) -> float:
        """Return the time that the calling thread has spent in `acquire`."""
        return getattr(self._thread_state, "wait_seconds", 0.0)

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


_METADATA_STORES: dict[str, MetadataStore] = {}
_RATE_LIMITERS: dict[tuple[str, str, float, float], RateLimiter] = {}


def share_query_budgets(storage: PipelineStorage) -> None:
    """Make this process share each shard's budget with the pipeline's others. Call it before any query."""
    _METADATA_STORES[storage.pipeline_id] = storage.metadata


def get_rate_limiter(
    pipeline_id: str, shard_name: str, queries_per_second: float | None, weight: float = 1.0
) -> RateLimiter:
    """Return the process's limiter of a shard, which gets at most `weight` of `queries_per_second`."""
    if queries_per_second is None:
        return RateLimiter(None)
    metadata = _METADATA_STORES.get(pipeline_id)
    budget = SharedBudget(metadata, shard_name, queries_per_second, weight) if metadata else None
    key = (pipeline_id, shard_name, queries_per_second, weight)
    return _RATE_LIMITERS.setdefault(key, RateLimiter(queries_per_second * weight, budget))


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
