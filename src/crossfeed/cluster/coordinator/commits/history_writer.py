"""Advances the history record after commits, off their path (see `crossfeed.storage.history`)."""

import asyncio
import logging
import signal
import threading
from collections.abc import Iterable
from contextlib import suppress
from types import FrameType

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.runtime.recovery import delete_objects_of_earlier_eras
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.history import (
    FLUSH_TIMEOUT,
    HISTORY_KEY,
    HistoryRecord,
    OutdatedMetadataError,
    read_history,
    write_history_copy,
)
from crossfeed.storage.marker import check_marker
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import VIEWS_PREFIX, read_view_snapshot
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX

_WRITE_INTERVAL, _RETRY_DELAY = 0.25, 1.0
_DELETION_CHECK_INTERVAL = 10.0
_COUNTED_PREFIXES = (VIEWS_PREFIX, SERVED_RECORD_PREFIX)
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_logger = logging.getLogger(__name__)


class HistoryWriter:
    """`storage` has the coordinator's fenced metadata store.

    The record advances without its copy while the object store is down, since versions that only move their
    positions are still committed.
    """

    def __init__(self, storage: PipelineStorage) -> None:
        assert isinstance(storage.metadata, FencedMetadataStore)
        self._storage = storage
        self._metadata = storage.metadata
        self._guard = PipelineGuard(storage)
        self._record = HistoryRecord()
        self._has_new_record = asyncio.Event()

    async def run(self) -> None:
        handlers = {number: signal.signal(number, self._flush_and_exit) for number in _STOP_SIGNALS}
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._advance_continuously(tasks))
                tasks.create_task(self._copy_continuously())
        finally:
            for number, handler in handlers.items():
                signal.signal(number, handler)

    async def _advance_continuously(self, tasks: asyncio.TaskGroup) -> None:
        """Attempts may overlap, since a request to etcd can hang while later commits succeed."""
        loop, is_due, has_committed = asyncio.get_running_loop(), asyncio.Event(), False

        def handle_commit(keys: Iterable[str]) -> None:
            nonlocal has_committed
            if any(key.startswith(_COUNTED_PREFIXES) for key in keys):
                has_committed = True
                loop.call_soon_threadsafe(is_due.set)

        async def try_advance() -> None:
            try:
                record = await asyncio.to_thread(self._count_commits, self._metadata, has_committed)
            except TransientError as error:
                _logger.debug("cannot advance the history record: %s", error)
                is_due.set()
            else:
                self._record = max(self._record, record)
                self._has_new_record.set()

        self._metadata.handle_commit = handle_commit
        while True:  # The first pass covers the predecessor's last commits.
            is_due.clear()
            tasks.create_task(try_advance())
            await asyncio.sleep(_WRITE_INTERVAL)
            await is_due.wait()

    def _count_commits(self, metadata: MetadataStore, has_committed: bool) -> HistoryRecord:
        """Increment the record if a commit may follow it. Otherwise a backup of it stays current."""
        state = read_history(metadata, self._record)
        if state.needs_recovery:
            raise OutdatedMetadataError
        changes = (metadata.get_changes(prefix, state.revision)[0] for prefix in _COUNTED_PREFIXES)
        if not (has_committed or any(changes)):
            return state.record
        record = replace(state.record, sequence=state.record.sequence + 1)
        if metadata.compare_and_swap(HISTORY_KEY, state.revision, msgspec.msgpack.encode(record)) is None:
            raise TransientError(f"{HISTORY_KEY} has left revision {state.revision}")
        return record

    async def _copy_continuously(self) -> None:
        """A failed write may tear its copy, so it is repeated before the other copy is overwritten."""
        has_succeeded = False
        while True:
            await self._has_new_record.wait()
            self._has_new_record.clear()
            record = self._record
            while not (has_succeeded := await asyncio.to_thread(self._try_copy, record, has_succeeded)):
                await asyncio.sleep(_RETRY_DELAY)

    def _try_copy(self, record: HistoryRecord, is_store_checked: bool) -> bool:
        try:
            if not is_store_checked:
                self._check_object_store()
            write_history_copy(self._storage.objects, record)
        except TransientError as error:
            _logger.debug("cannot copy the history record: %s", error)
            return False
        return True

    def _check_object_store(self) -> None:
        """A copy that is ahead of the record must not be overwritten before the other nodes are told."""
        check_marker(self._storage)
        if self._guard.read_copy() > self._record:
            self._guard.check_pipeline()
            raise TransientError("a successor has written a later copy")

    def _flush_history(self) -> None:
        """Stop committing, then count and copy the last commits."""
        with suppress(CrossfeedError):
            self._check_object_store()
            record = self._count_commits(self._metadata.reacquire(), has_committed=False)
            write_history_copy(self._storage.objects, record)

    def _flush_and_exit(self, signal_number: int, frame: FrameType | None) -> None:
        """This blocks the event loop, so the fenced coordinator does not take its lease again."""
        for number in _STOP_SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        (thread := threading.Thread(target=self._flush_history, daemon=True)).start()
        thread.join(FLUSH_TIMEOUT)
        signal.signal(signal_number, signal.SIG_DFL)
        signal.raise_signal(signal_number)


async def delete_earlier_eras(storage: PipelineStorage) -> None:
    """Delete the objects from before the last recovery, once every view is published again."""

    def try_deletion() -> bool:
        views = read_view_snapshot(storage.metadata)
        builds = [definition.build for definition in views.catalog.definitions]
        if is_due := bool(builds) and all(map(views.is_published, builds)):
            delete_objects_of_earlier_eras(storage)
        return is_due

    while storage.era:
        await asyncio.sleep(_DELETION_CHECK_INTERVAL)
        with suppress(TransientError):
            if await asyncio.to_thread(try_deletion):
                return
