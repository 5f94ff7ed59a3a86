"""Backfills that have met a value that no error cell can hold, and when to run them again.

The log goes on meanwhile, so other views are not affected, and a correction shows up as a change to the
table. A backfill is retried after such a change, with exponential backoff, because a busy table always has
changes and a comparison scans it. The state is in memory, so a restart retries at once.

A backfill that cannot read a stored object is suspended too, and needs no change to be retried.
"""

import logging
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from crossfeed.cluster.capture.backfill import BackfillError
from crossfeed.cluster.capture.retention import BackfillRequest
from crossfeed.cluster.runtime.backoff import Backoff
from crossfeed.storage.records import CaptureRecord

_FIRST_RETRY_DELAY = 2.0
_MAX_RETRY_DELAY = 3600.0
_logger = logging.getLogger(__name__)


@dataclass
class _Suspension:
    error: BackfillError
    backoff: Backoff


class Suspensions:
    def __init__(self) -> None:
        self._by_request: dict[BackfillRequest, _Suspension] = {}
        self._changed_at: dict[str, float] = {}

    def add(self, error: BackfillError, requests: Iterable[BackfillRequest]) -> None:
        """Suspend those of `requests` that the failed backfill serves."""
        until = "for a while" if error.object_name else "until the table changes"
        _logger.error("the scan of %s is suspended %s: %s", error.backfill.table.label, until, error)
        for request in requests:
            if request.is_served_by(error.backfill):
                earlier = self._by_request.get(request)
                backoff = earlier.backoff if earlier else Backoff(_FIRST_RETRY_DELAY, _MAX_RETRY_DELAY)
                backoff.record_attempt(time.monotonic() - error.started_at)
                self._by_request[request] = _Suspension(error, backoff)

    def clear(self) -> None:
        self._by_request = {}  # Another thread may be in `list_errors`.

    def observe_changes(self, changed_at: Mapping[str, float]) -> None:
        """`changed_at` has, by table name, the monotonic time of the last change in the log."""
        self._changed_at |= changed_at

    def select_runnable(self, requests: Sequence[BackfillRequest]) -> list[BackfillRequest]:
        """Return those of `requests` that are not suspended, or are due. Forget all other requests."""
        self._by_request = {key: item for key, item in self._by_request.items() if key in requests}
        return [request for request in requests if self._is_runnable(request)]

    def list_errors(self, record: CaptureRecord) -> dict[int, str]:
        """Return the message for each build that waits. A suspended backfill can delay its table's others."""
        errors: dict[int, str] = {}
        for request, suspension in self._by_request.items():
            own = next(filter(request.is_served_by, record.backfills), None)
            if own and own.is_stored:
                continue
            unfinished = [
                b for b in record.backfills if b.table.name == request.table.name and b.exact_from is None
            ]
            waiting = [build for backfill in unfinished for build in backfill.builds] if own else []
            errors |= dict.fromkeys([request.build, *waiting], str(suspension.error))
        return errors

    def list_unreadable_objects(self) -> tuple[str, ...]:
        return tuple(filter(None, (item.error.object_name for item in list(self._by_request.values()))))

    def _is_runnable(self, request: BackfillRequest) -> bool:
        suspension = self._by_request.get(request)
        if suspension is None:
            return True
        started_at = suspension.error.started_at
        # A correction that the log had before the scan may not have been visible to it yet.
        is_overdue = time.monotonic() - started_at > _MAX_RETRY_DELAY
        has_changed = self._changed_at.get(request.table.name, 0.0) >= started_at
        return suspension.backoff.is_due() and (
            has_changed or is_overdue or bool(suspension.error.object_name)
        )
