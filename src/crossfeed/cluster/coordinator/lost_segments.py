"""Tells a segment that is lost or corrupt from one that a node cannot read for a while."""

from collections.abc import Iterable

from crossfeed.model.errors import TransientError, UnreadableObjectError
from crossfeed.storage.marker import check_marker
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import ShardId
from crossfeed.storage.segments import read_changes, read_segment


def find_segment_shard(name: str, shard_ids: Iterable[ShardId]) -> ShardId | None:
    """Return the one of `shard_ids` whose capture has written the object `name`."""
    return next((item for item in shard_ids if name.startswith(f"{item.key}/")), None)


def is_segment_lost(storage: PipelineStorage, name: str) -> bool:
    """Return whether the pipeline's own store answers, and has no valid copy of the segment `name`."""
    try:
        check_marker(storage)
        for part in read_segment(storage.objects, name).parts.values():
            read_changes(storage.objects, part.extent)
    except TransientError as error:
        return isinstance(error, UnreadableObjectError)
    return False
