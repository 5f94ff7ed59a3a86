"""Confirms the metadata, and deletes the objects that `crossfeed.storage.history` no longer needs."""

import asyncio
from contextlib import suppress

from crossfeed.cluster.runtime.recovery import delete_objects_of_earlier_eras
from crossfeed.model.errors import TransientError
from crossfeed.storage.history import read_history
from crossfeed.storage.ownership import PROBE_POLL_INTERVAL
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import read_view_snapshot
from crossfeed.storage.two_phase_store import TwoPhaseMetadataStore

_DELETION_CHECK_INTERVAL = 10.0
_CONFIRMATION_INTERVAL = 0.5


async def confirm_history_periodically(storage: PipelineStorage) -> None:
    """Lets the nodes that cannot read the object store know that the metadata is current."""
    assert isinstance(storage.metadata, TwoPhaseMetadataStore)
    while True:
        await asyncio.sleep(_CONFIRMATION_INTERVAL)
        with suppress(TransientError):
            await asyncio.to_thread(storage.metadata.confirm_history)


async def answer_probes(storage: PipelineStorage) -> None:
    assert isinstance(storage.metadata, TwoPhaseMetadataStore)
    while True:
        await asyncio.sleep(PROBE_POLL_INTERVAL)
        with suppress(TransientError):
            await asyncio.to_thread(storage.metadata.answer_probe)


async def delete_old_copies(storage: PipelineStorage) -> None:
    """An idle pipeline lists no objects."""

    def delete_copies(last_revision: int) -> int:
        if (revision := read_history(storage.metadata).revision) != last_revision:
            assert isinstance(storage.metadata, TwoPhaseMetadataStore)
            storage.metadata.delete_old_copies()
        return revision

    revision = 0
    while True:
        await asyncio.sleep(_DELETION_CHECK_INTERVAL)
        with suppress(TransientError):
            revision = await asyncio.to_thread(delete_copies, revision)


async def delete_earlier_eras(storage: PipelineStorage) -> None:
    """Delete the objects from before the last recovery, once every view is published again."""

    def try_deletion() -> bool:
        views = read_view_snapshot(storage.metadata)
        builds = [definition.build for definition in views.catalog.definitions]
        is_planned = bool(builds) and not views.catalog.collect_unbuilt_views()
        if is_due := is_planned and all(map(views.is_published, builds)):
            delete_objects_of_earlier_eras(storage)
        return is_due

    while storage.era:
        await asyncio.sleep(_DELETION_CHECK_INTERVAL)
        with suppress(TransientError):
            if await asyncio.to_thread(try_deletion):
                return
