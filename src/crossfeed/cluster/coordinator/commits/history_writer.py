"""Advances the history record after commits, off their path (see `crossfeed.storage.history`)."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.runtime.recovery import delete_objects_of_earlier_eras
from crossfeed.model.errors import TransientError
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.history import HISTORY_KEY, HistoryState, read_history, write_history_copy
from crossfeed.storage.marker import check_marker
from crossfeed.storage.pipeline_guard import PipelineGuard
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import VIEWS_PREFIX, read_view_snapshot
from crossfeed.storage.serving_records import SERVED_RECORD_PREFIX

_WRITE_INTERVAL, _RETRY_DELAY = 0.25, 1.0
_DELETION_CHECK_INTERVAL = 10.0
_logger = logging.getLogger(__name__)


async def advance_history_continuously(storage: PipelineStorage) -> None:
    """`storage` has the coordinator's fenced metadata store."""
    loop, has_new_commit = asyncio.get_running_loop(), asyncio.Event()

    def handle_commit(keys: Iterable[str]) -> None:
        if any(key.startswith((VIEWS_PREFIX, SERVED_RECORD_PREFIX)) for key in keys):
            loop.call_soon_threadsafe(has_new_commit.set)

    assert isinstance(storage.metadata, FencedMetadataStore)
    storage.metadata.handle_commit = handle_commit
    state: HistoryState | None = None
    while True:  # The first pass covers the predecessor's last commits.
        has_new_commit.clear()
        try:
            state = await asyncio.to_thread(_advance_history, storage, state)
        except TransientError as error:
            _logger.debug("cannot advance the history record: %s", error)
            state = None
        await asyncio.sleep(_WRITE_INTERVAL if state else _RETRY_DELAY)
        if state:
            await has_new_commit.wait()


def _advance_history(storage: PipelineStorage, state: HistoryState | None) -> HistoryState:
    """`state` is the result of the previous call, if that has succeeded."""
    if state is None:
        check_marker(storage)
        state = read_history(storage.metadata)
        PipelineGuard(storage).check_pipeline()
        write_history_copy(storage.objects, state.record)  # The next write may tear the other copy.
    record = replace(state.record, sequence=state.record.sequence + 1)
    revision = storage.metadata.compare_and_swap(HISTORY_KEY, state.revision, msgspec.msgpack.encode(record))
    if revision is None:
        raise TransientError(f"{HISTORY_KEY} has left revision {state.revision}")
    write_history_copy(storage.objects, record)
    return state._replace(record=record, revision=revision)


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
