"""The query budget of one source shard, and the retries of requests that the source throttles."""

import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import ClassVar, TypeVar

from crossfeed.model.errors import TransientError
from crossfeed.sources.shared_budget import CaptureBudget, MemberBudget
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


class WaitTimer:
    """The time that a thread has waited for query budgets since `start`. Any thread may read it."""

    _current: ClassVar[ContextVar["WaitTimer | None"]] = ContextVar("wait_timer", default=None)

    def __init__(self) -> None:
        self._total_and_start = (0.0, math.inf)

    def start(self) -> None:
        self._current.set(self)

    def get_seconds(self) -> float:
        total_seconds, started_at = self._total_and_start
        return total_seconds + max(time.monotonic() - started_at, 0.0)

    @classmethod
    @contextmanager
    def count_wait(cls) -> Iterator[None]:
        timer = cls._current.get() or cls()
        timer._total_and_start = (timer.get_seconds(), time.monotonic())
        yield
        timer._total_and_start = (timer.get_seconds(), math.inf)


class RateLimiter:
    """Spaces requests evenly across threads, so that no window exceeds `requests_per_second`."""

    def __init__(self, requests_per_second: float | None) -> None:
        self._rate = requests_per_second
        self._last_start = -math.inf
        self._reserved_until = 0.0
        self._lock = threading.Lock()

    def acquire(self) -> None:
        """Block until one more request may be sent."""
        if self._rate is not None:
            with WaitTimer.count_wait():
                self._wait_for_start(self._rate)

    def _wait_for_start(self, max_rate: float) -> None:
        self._wait_at_rate(max_rate)

    def _wait_at_rate(self, rate: float, earliest_previous: float = -math.inf) -> float:
        """Reserve the next start and wait for it. Return the rate that its distance from the last implies."""
        with self._lock:
            now, previous = time.monotonic(), max(self._last_start, earliest_previous)
            start = self._last_start = max(now, previous + 1 / (rate * _BUDGET_SHARE))
        if start > now:
            time.sleep(start - now)
        return min(rate, 1 / ((start - previous) * _BUDGET_SHARE))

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
_CAPTURED_SHARDS: set[tuple[str, str]] = set()


class _SharedRateLimiter(RateLimiter):
    """Keeps to this process's current part of a shard's budget.

    A start that was reserved before another process joined the budget is too early, and is reserved again.
    """

    def __init__(self, pipeline_id: str, shard_name: str, queries_per_second: float, share: float) -> None:
        super().__init__(queries_per_second)
        self._shard_key, metadata = (pipeline_id, shard_name), _METADATA_STORES[pipeline_id]
        self._capture_budget = CaptureBudget(metadata, shard_name, queries_per_second)
        self._member_budget = MemberBudget(metadata, shard_name, queries_per_second, share)

    def _wait_for_start(self, max_rate: float) -> None:
        if self._shard_key in _CAPTURED_SHARDS:
            self._wait_as_capture(self._capture_budget)
            return
        budget, used_rate = self._member_budget, math.inf
        while (rate := budget.fetch_rate()) < used_rate:
            used_rate = self._wait_at_rate(rate, budget.joined_at)

    def _wait_as_capture(self, budget: CaptureBudget) -> None:
        """Read the metadata store only for a query that the guaranteed rate would delay."""
        min_rate = budget.guaranteed_rate
        is_delayed = time.monotonic() < self._last_start + 1 / (min_rate * _BUDGET_SHARE)
        used_rate = self._wait_at_rate(budget.fetch_rate() if is_delayed else min_rate)
        while used_rate > min_rate and (rate := budget.fetch_rate()) < used_rate:
            used_rate = self._wait_at_rate(rate)


def share_query_budgets(storage: PipelineStorage) -> None:
    """Make this process share each shard's budget with the pipeline's others. Call it before any query."""
    _METADATA_STORES[storage.pipeline_id] = storage.metadata


@contextmanager
def use_capture_budget(pipeline_id: str, source_name: str, shard: int) -> Iterator[None]:
    """Give this process the active capture's part of a shard's budget."""
    _CAPTURED_SHARDS.add(shard_key := (pipeline_id, f"{source_name}/{shard}"))
    try:
        yield
    finally:
        _CAPTURED_SHARDS.remove(shard_key)


def get_rate_limiter(
    pipeline_id: str, source_name: str, shard: int, queries_per_second: float | None, share: float = 1.0
) -> RateLimiter:
    """Return the process's limiter of a shard, which gets at most `share` of `queries_per_second`."""
    if queries_per_second is None:
        return RateLimiter(None)
    key = (pipeline_id, f"{source_name}/{shard}", queries_per_second, share)
    is_shared = pipeline_id in _METADATA_STORES
    limiter = _SharedRateLimiter(*key) if is_shared else RateLimiter(queries_per_second * share)
    return _RATE_LIMITERS.setdefault(key, limiter)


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
