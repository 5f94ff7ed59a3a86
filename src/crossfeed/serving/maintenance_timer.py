"""Decides when to do work that makes later queries faster."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from crossfeed.serving.admission import AdmissionQueue

# Pending changes and overlays make a scan about twice as slow, so the work would save half of its time.
_SAVED_QUERY_TIME_SHARE = 0.5


class MaintenanceTimer:
    """The work is due once the queries of `queue` have lost as much time without it as it last took.

    With no queries it takes `min_share` of the time, and it never takes more than `max_share`.
    """

    def __init__(self, queue: AdmissionQueue, min_share: float, max_share: float) -> None:
        self._queue = queue
        self._min_share = min_share
        self._max_share = max_share
        self._duration = 0.0
        self._started_at = time.monotonic()
        self._scan_seconds_at_start = 0.0

    def is_allowed(self) -> bool:
        return (time.monotonic() - self._started_at) * self._max_share >= self._duration

    def is_due(self) -> bool:
        lost_seconds = (self._queue.scan_seconds - self._scan_seconds_at_start) * _SAVED_QUERY_TIME_SHARE
        idle_budget = (time.monotonic() - self._started_at) * self._min_share
        return self.is_allowed() and lost_seconds + idle_budget >= self._duration

    @contextmanager
    def measure_work(self) -> Iterator[None]:
        self._started_at, self._scan_seconds_at_start = time.monotonic(), self._queue.scan_seconds
        try:
            yield
        finally:
            self._duration = time.monotonic() - self._started_at
