"""Small results of deterministic queries, shared by all sessions."""

import math
import threading
import time
from collections.abc import Callable, Hashable

from crossfeed.serving.admission import LONG_QUERY_SECONDS, POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.usage import Method, add_usage
from crossfeed.serving.wire.results import QueryResult

_MAX_TOTAL_BYTES = 64 * 2**20

CacheKey = tuple[str, Hashable]
"""The text of a query, and everything else that its encoded result depends on."""


class ResultCache:
    """Evicts the least recently used result. Callers check access rights first. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._results: SizedCache[QueryResult] = SizedCache(_MAX_TOTAL_BYTES)
        self._computations: dict[CacheKey, tuple[threading.Event, Cancellation]] = {}

    def get_or_compute(
        self, key: CacheKey, compute_result: Callable[[], QueryResult], cancellation: Cancellation
    ) -> QueryResult:
        """Return the result for `key`, and wait for it if another session is computing it.

        If that session fails, or its result has more than one chunk, each waiter computes its own. So
        does a waiter if that session is another user's and has no slot, since its user's limits may hold it.
        """
        own_computation = threading.Event()
        with self._lock:
            if result := self._results.get(key):
                add_usage(Method.RESULT_CACHE)
                return result
            computation, owner = self._computations.setdefault(key, (own_computation, cancellation))
        if computation is not own_computation:
            deadline = time.monotonic() + LONG_QUERY_SECONDS
            while not computation.wait(POLL_INTERVAL_SECONDS):
                cancellation.raise_if_canceled()
                is_queued = owner.user_name != cancellation.user_name and owner.admitted_at == math.inf
                if is_queued and time.monotonic() > deadline:
                    break
            if result := self._results.get(key):
                add_usage(Method.RESULT_CACHE)
            return result or compute_result()
        try:
            result = compute_result()
            if result.later_chunks is None:
                self._results.put(key, result, len(key[0]) + result.first_chunk.get_total_buffer_size())
            return result
        finally:
            with self._lock:
                self._computations.pop(key)[0].set()
