"""The writer's part of subscriptions: it records the versions that are sent, and loads one to resume from.

No process keeps old versions in memory for this. A resumption loads its version from the object store into a
temporary table, and applies the later layers to it. So it works on any gateway, and after any restart.
"""

import itertools
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from crossfeed.model.partitions import ALL_PARTITIONS
from crossfeed.model.status import ViewStatus
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.store.buffers import BufferPool
from crossfeed.serving.store.checkpoints import StoreCheckpoint
from crossfeed.serving.store.sharing import SharedObject, mark_short_call
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.table_replica import TableReplica
from crossfeed.storage.layers import PieceKind
from crossfeed.storage.manifest import ManifestRef, read_manifest
from crossfeed.storage.object_store import ObjectNotFoundError
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import read_view_snapshot
from crossfeed.storage.subscription_records import (
    find_manifest,
    read_filter_digests,
    store_filter,
    store_version,
)

RENEWAL_INTERVAL = 10.0
MAX_RESUMED_ROW_COUNT = 100_000_000
_WRITE_THREAD_COUNT = 4

_VersionPair = tuple[TableVersion, TableVersion]
_Load = Future[_VersionPair]


class SubscriptionHistory(SharedObject):
    """Readers call its methods with `wait_for_owner`."""

    def __init__(self, storage: PipelineStorage, pool: BufferPool, history_seconds: float) -> None:
        self._storage = storage
        self._pool = pool
        self._history_seconds = history_seconds
        self._write_executor = ThreadPoolExecutor(_WRITE_THREAD_COUNT, "subscription-record")
        self._load_executor = ThreadPoolExecutor(1, "subscription-load")
        self._lock = threading.Lock()
        self._writes: dict[tuple[int, int], tuple[float, Future[None]]] = {}
        self._load_requests: dict[tuple[int, int], list[tuple[ViewStatus, _Load]]] = {}

    def __getstate__(self) -> dict[str, Any]:
        return {}

    def record_version(self, build: int, version: int, manifest: ManifestRef) -> Future[None]:
        """Keep the version for `history_seconds` after the next `3 * RENEWAL_INTERVAL`."""
        now = time.time()
        with self._lock:
            self._writes = {
                key: (started_at, write)
                for key, (started_at, write) in self._writes.items()
                if now - started_at < RENEWAL_INTERVAL and not (write.done() and write.exception())
            }
            if (build, version) not in self._writes:
                arguments = (build, version, manifest, now + self._history_seconds + 3 * RENEWAL_INTERVAL)
                write = self._write_executor.submit(store_version, self._storage.metadata, *arguments)
                self._writes[build, version] = now, write
            return self._writes[build, version][1]

    def record_filter(self, build: int, version: int, user_name: str, digest: str) -> Future[None]:
        return self._write_executor.submit(
            store_filter, self._storage.metadata, build, version, user_name, digest
        )

    def check_version(self, status: ViewStatus, version: int, user_name: str, digest: str) -> Future[None]:
        """Fail unless `user_name` has been sent `version`, and only with the row filter of `digest`."""
        return self._write_executor.submit(self._check_version, status, version, user_name, digest)

    @mark_short_call
    def load_versions(self, status: ViewStatus, version: int) -> _Load:
        """Return the rows of `version`, and those of the later `status`, as versions of one table.

        The requests for one version that wait at the same time share a load. A canceled one causes none.
        """
        assert status.snapshot_id
        with self._lock:
            if not (
                requests := self._load_requests.setdefault(key := (status.snapshot_id.build, version), [])
            ):
                self._load_executor.submit(self._run_load, key)
            requests.append((status, load := _Load()))
        return load

    def _run_load(self, key: tuple[int, int]) -> None:
        with self._lock:
            requests = [
                item for item in self._load_requests.pop(key) if item[1].set_running_or_notify_cancel()
            ]
        requests.sort(key=lambda item: get_manifest(item[0]).sequence)
        results = self._load_versions([status for status, _ in requests], key[1])
        try:
            for (_, load), tables in zip(requests, results, strict=False):
                load.set_result(tables)
        except Exception as error:
            for _, load in requests:
                if not load.done():
                    load.set_exception(error)

    def _check_version(self, status: ViewStatus, version: int, user_name: str, digest: str) -> None:
        assert status.snapshot_id
        self._find_manifest(status, version)
        digests = read_filter_digests(self._storage.metadata, status.snapshot_id.build, version, user_name)
        if digests != {digest}:
            cause = "with another row filter" if digests else "only to other users"
            message = f'version {version} of view "{status.name}" was sent {cause}'
            raise SqlError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, "Subscribe without AFTER.")

    def _find_manifest(self, status: ViewStatus, version: int) -> ManifestRef:
        assert status.snapshot_id
        manifest = find_manifest(self._storage.metadata, status.snapshot_id.build, version, time.time())
        if manifest is None:
            raise _build_expiry_error(status, version)
        return manifest

    def _load_versions(self, statuses: list[ViewStatus], version: int) -> Iterator[_VersionPair]:
        """Yield the result for each of the ascending `statuses`."""
        status = statuses[0]
        assert status.snapshot_id
        objects, manifest = self._storage.objects, self._find_manifest(status, version)
        if (
            record := read_view_snapshot(self._storage.metadata).records.get(status.snapshot_id.build)
        ) is None:
            raise _build_expiry_error(status, version)
        try:
            pieces = (piece for layer in read_manifest(objects, manifest).layers for piece in layer)
            row_count = sum(
                -piece.row_count if piece.kind == PieceKind.DELETED else piece.row_count
                for piece in pieces
                if piece.relation == record.stored_view.fact.name
            )
            if row_count > MAX_RESUMED_ROW_COUNT:
                message = f"a subscription cannot resume a view of more than {MAX_RESUMED_ROW_COUNT:,} rows"
                raise SqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, message, "subscribe to a smaller view")
            with tempfile.TemporaryDirectory() as directory:  # It has no checkpoint.
                checkpoint = StoreCheckpoint(Path(directory))
                old_record = replace(record, manifest=manifest)
                replica = TableReplica(self._pool, objects, old_record, ALL_PARTITIONS, checkpoint)
            old = replica.freeze_version()
            for target, equal_statuses in itertools.groupby(statuses, get_manifest):
                replica.advance_to(replace(record, manifest=target))
                tables = old, replica.freeze_version()
                yield from (tables for _ in equal_statuses)
        except ObjectNotFoundError:
            raise _build_expiry_error(status, version) from None


def get_manifest(status: ViewStatus) -> ManifestRef:
    assert status.manifest
    return ManifestRef(*status.manifest)


def _build_expiry_error(status: ViewStatus, version: int) -> SqlError:
    return SqlError(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        f'version {version} of view "{status.name}" has expired, or no subscription has sent it',
        "A version lasts for gateway.history_seconds, or until a rebuild. Subscribe without AFTER.",
    )
