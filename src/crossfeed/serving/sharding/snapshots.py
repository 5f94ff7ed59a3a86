"""Keeps a query node's recent versions readable: each for a moment, and then while someone renews it."""

import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass

from crossfeed.model.status import SnapshotId
from crossfeed.serving.store.database import QueryDatabase
from crossfeed.serving.store.stored_table import TableVersion

_INITIAL_LEASE_DURATION = 4.0
_RENEWED_LEASE_DURATION = 10.0


class SnapshotMissingError(Exception):
    """`is_lost` is true if the node is past the version, and false if it may yet reach it."""

    def __init__(self, is_lost: bool) -> None:
        self.is_lost = is_lost


@dataclass
class _Snapshot:
    version: TableVersion
    expires_at: float


class SnapshotPool:
    """Thread-safe."""

    def __init__(self, database: QueryDatabase) -> None:
        self._database = database
        self._lock = threading.Lock()
        self._snapshots: dict[SnapshotId, _Snapshot] = {}

    def hold_latest_version(self, view_name: str) -> None:
        """Call this after each change of the view."""
        if latest := self._get_latest(view_name):
            with self._lock:
                self._snapshots.setdefault(latest[0], _Snapshot(latest[1], time.monotonic()))
                self.renew_leases([latest[0]], _INITIAL_LEASE_DURATION)

    def renew_leases(
        self, snapshot_ids: Iterable[SnapshotId], duration: float = _RENEWED_LEASE_DURATION
    ) -> None:
        for snapshot in filter(None, map(self._snapshots.get, snapshot_ids)):
            snapshot.expires_at = max(snapshot.expires_at, time.monotonic() + duration)

    def release_expired(self, now: float) -> None:
        """Release the versions whose lease ends before `now`. That of each view's latest is renewed first."""
        for view_name in self._database.get_latest_views():
            self.hold_latest_version(view_name)
        with self._lock:
            self._snapshots = {key: item for key, item in self._snapshots.items() if item.expires_at >= now}

    def get_version(self, view_name: str, snapshot_id: SnapshotId) -> TableVersion:
        """Raises SnapshotMissingError."""
        latest = self._get_latest(view_name)
        if latest is None or latest[0] < snapshot_id:
            raise SnapshotMissingError(is_lost=False)
        if latest[0] == snapshot_id:
            return latest[1]
        if snapshot := self._snapshots.get(snapshot_id):
            return snapshot.version
        raise SnapshotMissingError(is_lost=True)

    def _get_latest(self, view_name: str) -> tuple[SnapshotId, TableVersion] | None:
        state = self._database.get_latest_views().get(view_name)
        if state and state.is_published and state.table and state.status.snapshot_id:
            return state.status.snapshot_id, state.table
        return None
