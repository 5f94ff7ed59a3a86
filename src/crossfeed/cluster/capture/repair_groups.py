"""Delays a table's comparison until the other builds that need it have asked too, so that one serves all.

A backfill can delay its table's others. So a new build reads a table only after the published views have.
"""

from collections.abc import Iterator, Sequence

from crossfeed.cluster.capture.retention import BackfillRequest, find_readers
from crossfeed.cluster.coordinator.builds.gaps import find_gap
from crossfeed.storage.records import CaptureRecord, ShardId, ViewSnapshot

_MAX_DELAY = 10.0
"""A build that has stopped for another reason never asks."""


class RepairGroups:
    def __init__(self, shard_id: ShardId) -> None:
        self._shard_id = shard_id
        self._requested_at: dict[BackfillRequest, float] = {}
        self._expected_at: dict[str, float] = {}

    def select_complete(
        self, requests: Sequence[BackfillRequest], views: ViewSnapshot, record: CaptureRecord, now: float
    ) -> list[BackfillRequest]:
        """Return `requests` without those that wait for another build's repair."""
        self._requested_at = {
            item: self._requested_at.get(item, now) for item in requests if item.repair_number
        }
        expected = set(self._list_expected_repairs(views, record)) if requests else set()
        self._expected_at = {
            name: self._expected_at.get(name, now) for name, is_published in expected if is_published
        }
        stale_names = {name for name, since in self._expected_at.items() if now - since <= _MAX_DELAY}
        exact = [item for item in record.backfills if item.exact_from is not None]
        stale_names |= {
            item.table.name
            for item in requests
            if views.is_published(item.build) and not any(map(item.is_served_by, exact))
        }
        durable = [item for item in record.backfills if item.is_stored or item.is_resumable]
        requests = [
            item
            for item in requests
            if views.is_published(item.build)
            or item.table.name not in stale_names
            or any(map(item.is_served_by, durable))
        ]
        return [
            item
            for item in requests
            if not item.repair_number
            or (item.table.name, views.is_published(item.build)) not in expected
            or now - self._requested_at[item] > _MAX_DELAY
        ]

    def _list_expected_repairs(
        self, views: ViewSnapshot, record: CaptureRecord
    ) -> Iterator[tuple[str, bool]]:
        """Yield table names, and whether the build is published. A stale view never waits for a new one."""
        definitions = {item.build: item for item in views.catalog.definitions}
        for definition in find_readers(views, self._shard_id):
            view, mirrors = (
                views.records.get(definition.build),
                definition.get_captured_mirrors(self._shard_id),
            )
            if definition.is_frozen:
                continue
            if not (view and view.cursors):
                yield from (
                    (mirror.table.name, False)
                    for mirror in mirrors
                    for item in definition.origin_builds.get(mirror.name, ())
                    if (origin := definitions.get(item.build)) and origin.is_frozen
                )
            elif gap := find_gap(definition, view, view.get_cursor(self._shard_id), record):
                names = gap.table_names or [mirror.table.name for mirror in mirrors]
                yield from ((name, view.version is not None) for name in names)
