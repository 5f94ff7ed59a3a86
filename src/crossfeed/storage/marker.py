"""The check that an object store holds the objects which the pipeline's records refer to.

An unmounted volume, or a wrong `storage.url` or endpoint, looks like an empty store. A segment that capture
wrote there would be registered and acknowledged to the source, and so be lost. So the right store has a
*marker* object. A store gets one only if it has a registered object, or if no object is registered yet.
"""

from collections.abc import Iterator

from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.object_store import ObjectNotFoundError, ObjectStore
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import read_capture_records, read_view_snapshot

_MARKER_NAME = "marker"


class StorageMismatchError(TransientError):
    """The object store does not belong to the metadata store."""


def check_marker(storage: PipelineStorage) -> None:
    """Raise `StorageMismatchError` unless `storage.objects` is the pipeline's store. Add a missing marker."""
    if _has_object(storage.objects, _MARKER_NAME):
        return
    names = _list_head_manifests(storage.metadata) or list(_iterate_last_capture_objects(storage.metadata))
    if names and not any(_has_object(storage.objects, name) for name in names):
        raise StorageMismatchError(
            f"storage.url lacks the objects of pipeline {storage.pipeline_id}, such as {names[0]}",
            "Mount the volume, or restore storage.url and storage.options. If the objects are lost, run "
            "`crossfeed drop`, after which the next start reads the sources again.",
        )
    storage.objects.put(_MARKER_NAME, storage.pipeline_id.encode())


def _has_object(store: ObjectStore, name: str) -> bool:
    try:
        store.get(name, 0, 1)
    except ObjectNotFoundError:
        return False
    return True


def _list_head_manifests(metadata: MetadataStore) -> list[str]:
    heads = (record.latest.manifest for record in read_view_snapshot(metadata).records.values())
    return [f"{head.name}-0" for head in heads if head.sequence]


def _iterate_last_capture_objects(metadata: MetadataStore) -> Iterator[str]:
    for record in read_capture_records(metadata).values():
        for stream in (record.log, record.state):
            if stream.next_sequence > stream.first_sequence:
                yield stream.get_name(stream.next_sequence - 1)
        for backfill in record.backfills:
            yield from backfill.list_chunk_names()[-1:]
