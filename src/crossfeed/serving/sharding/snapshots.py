"""Keeps a query node's recent versions readable: each for a moment, and then while someone renews it."""

import threading
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from crossfeed.model.status import SnapshotId
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.view_store import ViewStore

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
    served_at: float = field(default_factory=time.monotonic)  # When it was last the latest, or served.


class SnapshotPool:
    """Thread-safe. `share_versions` gets each version when it is added, and None when it is released."""

    def __init__(
        self,
        database: ViewStore,
        share_versions: Callable[[dict[SnapshotId, TableVersion | None]], None] = lambda versions: None,
    ) -> None:
        self._share_versions = share_versions
        self._database = database
        self._lock = threading.Lock()
        self._snapshots: dict[SnapshotId, _Snapshot] = {}

    def hold_latest_version(self, view_name: str) -> None:
        """Call this after each change of the view."""
        if latest := self._get_latest(view_name):
            with self._lock:
                if latest[0] not in self._snapshots:
                    self._snapshots[latest[0]] = _Snapshot(latest[1], time.monotonic())
                    self._share_versions({latest[0]: latest[1]})
                self._snapshots[latest[0]].served_at = time.monotonic()
                self.renew_leases([latest[0]], _INITIAL_LEASE_DURATION)

    def renew_leases(
        self, snapshot_ids: Iterable[SnapshotId], duration: float = _RENEWED_LEASE_DURATION
    ) -> None:
        for snapshot in filter(None, map(self._snapshots.get, snapshot_ids)):
            snapshot.expires_at = max(snapshot.expires_at, time.monotonic() + duration)

    def renew_served(self, snapshot_ids: Collection[SnapshotId]) -> None:
        """Keep the versions with which gateways begin transactions, however short memory is."""
        self.renew_leases(snapshot_ids)
        for snapshot in filter(None, map(self._snapshots.get, snapshot_ids)):
            snapshot.served_at = time.monotonic()

    def release_expired(self, now: float, min_snapshot_time: float = 0) -> None:
        """Release the versions whose lease ends before `now`. That of each view's latest is renewed first.

        Those that were last served before `min_snapshot_time` hold too much memory. They go despite their
        leases, unless they are so recent that gateways may still begin transactions with them.
        """
        min_snapshot_time = min(min_snapshot_time, now - _RENEWED_LEASE_DURATION)
        for view_name in self._database.get_latest_views():
            self.hold_latest_version(view_name)
        with self._lock:
            if expired := dict.fromkeys(
                key
                for key, item in self._snapshots.items()
                if item.expires_at < now or item.served_at < min_snapshot_time
            ):
                self._snapshots = {key: item for key, item in self._snapshots.items() if key not in expired}
                self._share_versions(expired)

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
