"""Decides when to do work that makes later queries faster."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from crossfeed.serving.admission import AdmissionQueue


class MaintenancePolicy(NamedTuple):
    """Shares of the time for one kind of work.

    Attributes:
        idle_share: Of the elapsed time, whether or not there are queries.
        query_share: In addition, of the time that queries took, which the work would have cut.
        max_share: The limit on both together, as a share of the elapsed time.
    """

    idle_share: float
    query_share: float
    max_share: float


# Tombstones make a scan three times as slow, and an overlay about twice. Folding one in copies the table.
MERGE_POLICY = MaintenancePolicy(0.03, 2.0, 1.0)
FOLD_POLICY = MaintenancePolicy(0.01, 0.5, 0.25)
_FREQUENT_SCAN_SHARE = 0.4  # Of the recent versions, those during which a scan ended.
_AVERAGED_VERSION_COUNT = 10


class MaintenanceTimer:
    """The work is due once `policy` grants it the `duration` that it last took."""

    def __init__(self, queue: AdmissionQueue, policy: MaintenancePolicy) -> None:
        self.duration = 0.0
        self._queue = queue
        self._policy = policy
        self._started_at = time.monotonic()
        self._scan_seconds_at_start = 0.0
        self._scan_seconds_at_version = 0.0
        self._scanned_share = 0.0

    def record_version(self) -> None:
        is_scanned = self._queue.scan_seconds > self._scan_seconds_at_version
        self._scan_seconds_at_version = self._queue.scan_seconds
        self._scanned_share += (is_scanned - self._scanned_share) / _AVERAGED_VERSION_COUNT

    def has_frequent_scans(self) -> bool:
        return self._scanned_share >= _FREQUENT_SCAN_SHARE

    def is_allowed(self) -> bool:
        return (time.monotonic() - self._started_at) * self._policy.max_share >= self.duration

    def is_due(self) -> bool:
        query_budget = (self._queue.scan_seconds - self._scan_seconds_at_start) * self._policy.query_share
        idle_budget = (time.monotonic() - self._started_at) * self._policy.idle_share
        return self.is_allowed() and query_budget + idle_budget >= self.duration

    @contextmanager
    def measure_work(self) -> Iterator[None]:
        self._started_at, self._scan_seconds_at_start = time.monotonic(), self._queue.scan_seconds
        try:
            yield
        finally:
            self.duration = time.monotonic() - self._started_at
