"""Tells an object that is lost or corrupt from one that a node cannot read for a while.

A store may deny an object for some seconds, and one node may have a wrong store. So an object counts as lost
only if reading it has failed for `_UNREADABLE_TIMEOUT`, and then fails in the coordinator, in a marked store.
"""

import asyncio
from collections.abc import Collection

from crossfeed.model.errors import TransientError, UnreadableObjectError
from crossfeed.storage.encoding import read_table
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.marker import check_marker
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX
from crossfeed.storage.segments import read_changes, read_segment

_UNREADABLE_TIMEOUT = 15.0


class LostObjectDetector:
    """Watches the objects that one group needs."""

    def __init__(self, storage: PipelineStorage) -> None:
        self._storage = storage
        self._first_failure_times: dict[str, float] = {}

    def forget_others(self, names: Collection[str]) -> None:
        """Forget all failures but those of `names`."""
        self._first_failure_times = {
            name: time for name, time in self._first_failure_times.items() if name in names
        }

    async def is_lost(self, name: str, record: GroupRecord, now: float) -> bool:
        """Record a failure to read the object `name`. `record` is the group's committed state."""
        if now - self._first_failure_times.setdefault(name, now) < _UNREADABLE_TIMEOUT:
            return False
        del self._first_failure_times[name]
        try:
            await asyncio.to_thread(self._read_object, name, record)
        except TransientError as error:
            return isinstance(error, UnreadableObjectError) and error.object_name == name
        return False

    def _read_object(self, name: str, record: GroupRecord) -> None:
        store = self._storage.objects
        check_marker(self._storage)
        initial_copies = (
            initial_copy
            for item in record.mirror_sets.values()
            for initial_copy in item.initial_copies.values()
        )
        if name.startswith(CAPTURE_RECORD_PREFIX) or any(
            name in initial_copy.list_segment_names() for initial_copy in initial_copies
        ):
            for part in read_segment(store, name).parts.values():
                read_changes(store, part.extent)
            return
        for head in {record.manifest, *record.list_kept_manifests()}:
            for piece in (piece for layer in read_manifest(store, head).layers for piece in layer):
                if piece.extent.object_name == name:
                    read_table(store, piece.extent)
