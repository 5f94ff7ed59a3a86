"""The catalog and the view records, as far as one shard's capture needs them.

A view record has a cursor for every shard. If each capture read the records, the traffic would grow with the
square of the shard count. So the coordinator reads them for all, and sends each capture its own part.

Capture tolerates an old snapshot, but not one that is older than its last. A former coordinator could send
such a one, so snapshots are ordered by the store's revisions. In any doubt, capture reads the store itself.
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from crossfeed.cluster.transport.messages import ReadViews, ViewsRead
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.records import (
    Cursor,
    ShardId,
    ViewRecord,
    ViewSnapshot,
    read_capture_records,
    read_view_snapshot,
)

ValueT = TypeVar("ValueT")

_CACHE_SECONDS, _AWAITED_SHARDS_CACHE_SECONDS = 0.25, 3.0


class _Reading(NamedTuple):
    views: ViewSnapshot
    revision: int


def _read_store(metadata: MetadataStore) -> _Reading:
    views = read_view_snapshot(metadata).select_mirror_sets()
    return _Reading(views, max([views.catalog_revision, *views.record_revisions.values()]))


class ViewRelay:
    """The coordinator's side."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._reading: asyncio.Task[_Reading] | None = None
        self._read_at = 0.0
        self._awaited_shards: set[ShardId] = set()
        self._awaited_shards_read_at = -math.inf

    async def read_views(self, request: ReadViews) -> ViewsRead:
        if self._reading is None or (
            self._reading.done() and time.monotonic() - self._read_at > _CACHE_SECONDS
        ):
            self._reading = asyncio.create_task(asyncio.to_thread(_read_store, self._metadata))
            self._read_at = time.monotonic()
        views, revision = await asyncio.shield(self._reading)
        records = [_select_shard(record, request.shard_id) for record in views.records.values()]
        catalog = None if views.catalog_revision == request.catalog_revision else views.catalog
        if time.monotonic() - self._awaited_shards_read_at > _AWAITED_SHARDS_CACHE_SECONDS:
            self._awaited_shards_read_at = time.monotonic()
            captures = await asyncio.to_thread(read_capture_records, self._metadata)
            self._awaited_shards = {
                ShardId(key.source, shard) for key, item in captures.items() for shard in item.awaited_shards
            }
        is_awaited = request.shard_id in self._awaited_shards
        return ViewsRead(revision, views.catalog_revision, catalog, records, is_awaited)


class ViewFollower:
    """Capture's side. `send_request` returns the coordinator's reply, or raises `TransientError`.

    Attributes:
        may_be_awaited: The last `ViewsRead.is_awaited`, or true if there was no reply.
    """

    def __init__(
        self, metadata: MetadataStore, shard_id: ShardId, send_request: Callable[[ReadViews], ViewsRead]
    ) -> None:
        self._metadata = metadata
        self._shard_id = shard_id
        self._send_request = send_request
        self._reading = _read_store(metadata)
        self.may_be_awaited = True

    @property
    def views(self) -> ViewSnapshot:
        return self._reading.views

    def refresh_views(self) -> ViewSnapshot:
        reply = None
        with suppress(TransientError):
            reply = self._send_request(ReadViews(self._shard_id, self.views.catalog_revision))
        self.may_be_awaited = reply is None or reply.is_awaited
        if reply and reply.revision >= self._reading.revision:
            records = {record.build: record for record in reply.records}
            views = ViewSnapshot(reply.catalog or self.views.catalog, records, reply.catalog_revision)
            self._reading = _Reading(views, reply.revision)
        else:
            self._reading = _read_store(self._metadata)
        return self.views


def _select_shard(record: ViewRecord, shard_id: ShardId) -> ViewRecord:
    def select_cursors(cursors: tuple[Cursor, ...]) -> tuple[Cursor, ...]:
        """Keep at least one, because a record without cursors counts as still loading its chunks."""
        return tuple(cursor for cursor in cursors if cursor.shard_id == shard_id) or cursors[:1]

    def select_entry(by_shard: Mapping[str, ValueT]) -> dict[str, ValueT]:
        return {shard_id.key: by_shard[shard_id.key]} if shard_id.key in by_shard else {}

    return replace(
        record,
        loaded_chunk_counts={},
        previewed_sequences={},
        mirror_sizes={},
        path_reasons={},
        cursors=select_cursors(record.cursors),
        initial_copies={
            name: replace(initial_copy, segment_counts=(), cursors=select_cursors(initial_copy.cursors))
            for name, initial_copy in record.initial_copies.items()
        },
        repair_counts=select_entry(record.repair_counts),
        repair_causes=select_entry(record.repair_causes),
        repair_tables=select_entry(record.repair_tables),
        lookup_positions=select_entry(record.lookup_positions),
        partial_mirrors={
            name: replace(item, page_tokens={}) for name, item in record.partial_mirrors.items()
        },
    )
