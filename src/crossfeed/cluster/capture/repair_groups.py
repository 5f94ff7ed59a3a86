"""Delays a table's comparison until the other builds that need it have asked too, so that one serves all."""

from collections.abc import Iterator, Sequence

from crossfeed.cluster.capture.retention import BackfillRequest, find_readers
from crossfeed.cluster.coordinator.gaps import find_gap
from crossfeed.storage.records import CaptureRecord, ShardId, ViewSnapshot

_MAX_DELAY = 10.0
"""A build that has stopped for another reason never asks."""


class RepairGroups:
    def __init__(self, shard_id: ShardId) -> None:
        self._shard_id = shard_id
        self._requested_at: dict[BackfillRequest, float] = {}

    def select_complete(
        self, requests: Sequence[BackfillRequest], views: ViewSnapshot, record: CaptureRecord, now: float
    ) -> list[BackfillRequest]:
        """Return `requests` without the repairs that wait for another build's."""
        self._requested_at = {
            item: self._requested_at.get(item, now) for item in requests if item.repair_number
        }
        expected = set(self._list_expected_repairs(views, record)) if self._requested_at else set()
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
                    for item in definition.donors.get(mirror.name, ())
                    if (donor := definitions.get(item.build)) and donor.is_frozen
                )
            elif gap := find_gap(definition, view, view.get_cursor(self._shard_id), record):
                names = gap.table_names or [mirror.table.name for mirror in mirrors]
                yield from ((name, view.version is not None) for name in names)
