"""The query budget of one source shard."""

import threading
import time


class RateLimiter:
    """Spaces requests evenly across threads, so that no window exceeds `requests_per_second`."""

    def __init__(self, requests_per_second: float | None) -> None:
        self._interval = 1 / requests_per_second if requests_per_second else 0.0
        self._next_start = 0.0
        self._lock = threading.Lock()

    def acquire(self) -> None:
        """Block until one more request may be sent."""
        with self._lock:
            now = time.monotonic()
            start = max(now, self._next_start)
            self._next_start = start + self._interval
        if start > now:
            time.sleep(start - now)
