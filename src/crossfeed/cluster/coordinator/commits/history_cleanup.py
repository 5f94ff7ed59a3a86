"""Deletes the objects that `crossfeed.storage.history` no longer needs."""

import asyncio
from contextlib import suppress

from crossfeed.cluster.runtime.recovery import delete_objects_of_earlier_eras
from crossfeed.model.errors import TransientError
from crossfeed.storage.history import list_history_copies, read_history
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import read_view_snapshot

_DELETION_CHECK_INTERVAL = 10.0
_KEPT_COPY_COUNT = 8
"""A listing is not atomic, so it could miss both a new copy and its deleted predecessor."""


async def delete_old_copies(storage: PipelineStorage) -> None:
    """An idle pipeline makes no request to the object store."""

    def delete_copies(last_revision: int) -> int:
        if (revision := read_history(storage.metadata).revision) != last_revision:
            copies = list_history_copies(storage.objects)
            storage.objects.delete([name for _, name in copies[:-_KEPT_COPY_COUNT]])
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
        if is_due := bool(builds) and all(map(views.is_published, builds)):
            delete_objects_of_earlier_eras(storage)
        return is_due

    while storage.era:
        await asyncio.sleep(_DELETION_CHECK_INTERVAL)
        with suppress(TransientError):
            if await asyncio.to_thread(try_deletion):
                return
