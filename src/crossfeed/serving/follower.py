"""Keeps the gateway's database at the newest committed version of every view.

Committed records reach the follower from the coordinator and from the metadata store, in any order. It
keeps the newest of each view, so what it serves never goes back. A restarted gateway reads the metadata
store before it serves, and so starts at or past everything that it served before.
"""

import asyncio
import time
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass

import pyarrow as pa

from crossfeed.cluster.messages import ViewReport
from crossfeed.cluster.node import RepeatedErrorLog, wait_for_event
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.model.partitions import PARTITION_COLUMN, PartitionRange
from crossfeed.model.status import LAGGING_THRESHOLD, ShardStatus, ViewStatus
from crossfeed.serving.database import QueryDatabase
from crossfeed.storage.layers import Layer, LayerFold
from crossfeed.storage.manifest import read_added_layers, read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ViewRecord, read_view_snapshot

_COORDINATOR_SILENCE_TIMEOUT = 10.0
_CONFIRMATION_TIMEOUT = 30.0
_MAX_DELTA_ROW_COUNT = 20_000_000


def _get_rank(record: ViewRecord) -> tuple[int, ...]:
    """Order the records of one view name. A published build outranks its unpublished successor."""
    return (record.version is not None, record.build, record.version or 0, record.manifest.sequence)


def _drop_partitions(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    return (table.drop_columns(PARTITION_COLUMN) for table in tables)


@dataclass
class _FollowedView:
    """`pinned` is the record that is applied, or the one that is being loaded in full."""

    report: ViewReport
    reported_at: float
    errors: RepeatedErrorLog
    applied: ViewRecord | None = None
    pinned: ViewRecord | None = None

    def build_status(self, record: ViewRecord, message: str = "") -> ViewStatus:
        if time.monotonic() - self.reported_at > _COORDINATOR_SILENCE_TIMEOUT:
            message = message or "the gateway cannot reach the coordinator"
        elif self.report.is_stopped:
            message = message or self.report.message
        if record.version is None:
            return ViewStatus(record.name, None, (), message or self.report.message)
        lagging_before = time.time() - LAGGING_THRESHOLD
        shards = tuple(
            ShardStatus(
                *cursor.shard_id,
                cursor.position.generation,
                cursor.text,
                cursor.complete_at,
                "stale" if message else "lagging" if cursor.complete_at < lagging_before else "fresh",
                message,
            )
            for cursor in record.cursors
        )
        return ViewStatus(record.name, record.version, shards, message)


class Follower:
    """Follows the views named `view_names`."""

    def __init__(
        self, database: QueryDatabase, storage: PipelineStorage, view_names: Collection[str]
    ) -> None:
        self._view_names = view_names
        self._database = database
        self._storage = storage
        self._views: dict[str, _FollowedView] = {}
        self._has_news = asyncio.Event()
        self._applied = asyncio.Condition()

    def get_pins(self) -> dict[int, int]:
        return {
            view.pinned.build: view.pinned.manifest.sequence for view in self._views.values() if view.pinned
        }

    def receive_report(self, report: ViewReport) -> None:
        name = report.record.name
        if name not in self._view_names:
            return
        view = self._views.setdefault(name, _FollowedView(report, 0.0, RepeatedErrorLog(f"view {name!r}")))
        if _get_rank(report.record) >= _get_rank(view.report.record):
            view.report, view.reported_at = report, time.monotonic()
            self._has_news.set()

    async def read_committed_records(self) -> dict[str, ViewRecord]:
        """Learn the newest record of each view from the metadata store, and return them."""
        snapshot = await asyncio.to_thread(read_view_snapshot, self._storage.metadata)
        builds = {item.build for item in snapshot.catalog.definitions if item.name in self._view_names}
        records = {r.name: r for r in sorted(snapshot.records.values(), key=_get_rank) if r.build in builds}
        for name, record in records.items():
            if name not in self._views:
                self.receive_report(ViewReport(record, "starting", False))
            elif _get_rank(record) > _get_rank((report := self._views[name].report).record):
                self._views[name].report = ViewReport(record, report.message, report.is_stopped)
                self._has_news.set()
        return records

    async def wait_for_committed_versions(self) -> None:
        """Return once every loaded view is at or past the version that was committed at the call.

        No gateway serves more than is committed, so a query that follows sees all that any has served.
        """
        records = await self.read_committed_records()

        def has_applied_all() -> bool:
            applied = ((self._views[name].applied, record) for name, record in records.items())
            return all(old is None or _get_rank(old)[:3] >= _get_rank(new)[:3] for old, new in applied)

        try:
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT), self._applied:
                await self._applied.wait_for(has_applied_all)
        except TimeoutError:
            raise TransientError(
                "this gateway is behind the committed version", "Use another gateway."
            ) from None

    async def run(self) -> None:
        while True:
            await wait_for_event(self._has_news, 0.5)
            self._has_news.clear()
            # Views that only need their status declared come before any that takes long to load.
            for view in [view for view in self._views.values() if view.applied is None]:
                self._declare_view(view)
            for view in list(self._views.values()):
                if view.report.record.version is not None:
                    await asyncio.to_thread(self._update_view, view)
                    async with self._applied:
                        self._applied.notify_all()

    def _declare_view(self, view: _FollowedView) -> None:
        record = view.report.record
        loading = ViewStatus(record.name, None, (), view.errors.message or "the gateway is loading it")
        self._database.set_status(view.build_status(record) if record.version is None else loading)

    def _update_view(self, view: _FollowedView) -> None:
        record = view.report.record
        try:
            if not (
                view.applied and view.applied.build == record.build and self._apply_new_layers(view, record)
            ):
                view.pinned = record
                rows = self._fold_layers(record, read_manifest(self._storage.objects, record.manifest).layers)
                batches = _drop_partitions(rows.read_all_rows())
                self._database.replace_view(
                    view.build_status(record), record.columns, record.key_count, batches
                )
            view.applied = view.pinned = record
            view.errors.set_error(None)
        except CrossfeedError as error:
            view.errors.set_error(str(error))
            if view.applied:
                self._database.set_status(view.build_status(view.applied, str(error)))
            time.sleep(0.5)

    def _apply_new_layers(self, view: _FollowedView, record: ViewRecord) -> bool:
        """Apply the layers since the applied version. Return false if the view must be loaded in full."""
        assert view.applied is not None
        try:
            _, layers = read_added_layers(self._storage.objects, record.manifest, [view.applied.manifest])
            pieces = [piece for layer in layers for piece in layer if piece.relation == record.relation]
            if sum(piece.row_count for piece in pieces) > _MAX_DELTA_ROW_COUNT:
                return False
            fold = self._fold_layers(record, layers)
            inserted = list(_drop_partitions(fold.read_inserted()))
        except ObjectNotFoundError:
            return False
        if pieces:
            no_keys = pa.table({f"id{index}": pa.array([], pa.int64()) for index in range(record.key_count)})
            deleted = next(_drop_partitions(fold.read_deleted()), no_keys)
            self._database.apply_delta(view.build_status(record), deleted, inserted)
        else:
            self._database.set_status(view.build_status(record))
        return True

    def _fold_layers(self, record: ViewRecord, layers: tuple[Layer, ...]) -> LayerFold:
        return LayerFold(self._storage.objects, layers, record.relation, PartitionRange())
