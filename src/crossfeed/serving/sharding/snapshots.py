"""Keeps a query node's recent versions readable, as open DuckDB transactions.

DuckDB cannot begin a transaction at a past snapshot or share one between connections, and a query that fails
ends its transaction. So several transactions are begun on each version while it is the latest, and queries
take turns on them once it no longer is. A version is kept for a moment, and then while someone renews it.
"""

import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

import duckdb

from crossfeed.model.status import SnapshotId
from crossfeed.serving.admission import POLL_INTERVAL_SECONDS, Cancellation
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.view_writer import ViewStates

_TRANSACTION_COUNT = 6
_INITIAL_LEASE_DURATION = 4.0
_RENEWED_LEASE_DURATION = 10.0
# The transactions of an idle view would keep DuckDB from freeing the replaced rows of all others.
_MAX_LATEST_AGE = 10.0


class SnapshotMissingError(Exception):
    """`is_lost` is true if the node is past the version, and false if it may yet reach it."""

    def __init__(self, is_lost: bool) -> None:
        self.is_lost = is_lost


@dataclass
class QueryCursor:
    connection: duckdb.DuckDBPyConnection
    time_zone: str = "UTC"


@dataclass
class _Snapshot:
    free_cursors: list[QueryCursor]
    expires_at: float = 0.0
    busy_count: int = 0
    created_at: float = field(default_factory=time.monotonic)


def _get_snapshot_id(views: ViewStates, view_name: str) -> SnapshotId | None:
    state = views.get(view_name)
    return state.status.snapshot_id if state and state.is_published else None


class SnapshotPool:
    """Thread-safe."""

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._changed = threading.Condition()
        self._snapshots: dict[SnapshotId, _Snapshot] = {}
        self._idle_cursors: deque[QueryCursor] = deque()

    def hold_latest_version(self, view_name: str) -> None:
        """Call this regularly, and after each change of the view. The view must not change meanwhile."""
        if (snapshot_id := _get_snapshot_id(self._database.get_latest_views(), view_name)) is None:
            return
        old = self._snapshots.get(snapshot_id)
        if old is None or time.monotonic() - old.created_at > _MAX_LATEST_AGE:
            cursors = [self._take_idle_cursor() for _ in range(_TRANSACTION_COUNT)]
            for cursor in cursors:
                self._database.begin_snapshot(cursor.connection)
            with self._changed:
                self._snapshots[snapshot_id] = _Snapshot(cursors, old.expires_at if old else 0.0)
            self._end_transactions(old.free_cursors if old else [])
        self.renew_leases([snapshot_id], _INITIAL_LEASE_DURATION)

    def renew_leases(
        self, snapshot_ids: Iterable[SnapshotId], duration: float = _RENEWED_LEASE_DURATION
    ) -> None:
        for snapshot in filter(None, map(self._snapshots.get, snapshot_ids)):
            snapshot.expires_at = max(snapshot.expires_at, time.monotonic() + duration)

    def release_expired(self, now: float) -> None:
        """Release the versions whose lease ends before `now`, except each view's latest."""
        views = self._database.get_latest_views()
        latest_ids = {item for name in views if (item := _get_snapshot_id(views, name))}
        self.renew_leases(latest_ids, _INITIAL_LEASE_DURATION)
        cursors = []
        with self._changed:
            for snapshot_id, snapshot in list(self._snapshots.items()):
                if 0 < snapshot.expires_at < now and not snapshot.busy_count:
                    cursors += self._snapshots.pop(snapshot_id).free_cursors
        self._end_transactions(cursors)

    @contextmanager
    def borrow_cursor(
        self, view_name: str, snapshot_id: SnapshotId, cancellation: Cancellation
    ) -> Iterator[QueryCursor]:
        """Yield a cursor in a read-only transaction on `snapshot_id`. Raises SnapshotMissingError."""
        if cursor := self._begin_latest(view_name, snapshot_id):
            try:
                yield cursor
            finally:
                self._end_transactions([cursor])
            return
        with self._changed:
            while (snapshot := self._snapshots.get(snapshot_id)) is None or not snapshot.free_cursors:
                if snapshot is None or not snapshot.busy_count:
                    raise SnapshotMissingError(is_lost=True)
                self._changed.wait(POLL_INTERVAL_SECONDS)
                cancellation.raise_if_canceled()
            cursor = snapshot.free_cursors.pop()
            snapshot.busy_count += 1
        is_reusable = False
        try:
            yield cursor
            is_reusable = True
        finally:
            with self._changed:
                snapshot.busy_count -= 1
                snapshot.free_cursors += [cursor] * is_reusable
                self._changed.notify_all()
            self._end_transactions([] if is_reusable else [cursor])

    def check_version_reached(self, view_name: str, snapshot_id: SnapshotId) -> None:
        latest_id = _get_snapshot_id(self._database.get_latest_views(), view_name)
        if latest_id is None or latest_id < snapshot_id:
            raise SnapshotMissingError(is_lost=False)

    def _begin_latest(self, view_name: str, snapshot_id: SnapshotId) -> QueryCursor | None:
        if _get_snapshot_id(self._database.get_latest_views(), view_name) == snapshot_id:
            cursor = self._take_idle_cursor()
            if _get_snapshot_id(self._database.begin_snapshot(cursor.connection), view_name) == snapshot_id:
                return cursor
            self._end_transactions([cursor])
        return None

    def _take_idle_cursor(self) -> QueryCursor:
        try:
            return self._idle_cursors.pop()
        except IndexError:
            return QueryCursor(self._database.open_query_cursor())

    def _end_transactions(self, cursors: Iterable[QueryCursor]) -> None:
        for cursor in cursors:
            with suppress(duckdb.Error):
                cursor.connection.rollback()
                self._idle_cursors.append(cursor)
