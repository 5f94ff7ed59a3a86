"""The check that an object store holds the objects which the pipeline's records refer to.

An unmounted volume, or a wrong `storage.url` or endpoint, looks like an empty store. A segment that capture
wrote there would be registered and acknowledged to the source, and so be lost. So the right store has a
*marker* object. A store gets one only if it has a registered object, or if no object is registered yet.
The marker names the metadata store, so that `crossfeed drop` can find a pipeline whose records are lost.
"""

from collections.abc import Iterator

from crossfeed.config.pipeline import Config
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.object_store import MARKER_NAME, ObjectNotFoundError, ObjectStore
from crossfeed.storage.pipeline_id_file import read_id_files
from crossfeed.storage.pipeline_storage import (
    PipelineStorage,
    format_metadata_location,
    has_pipeline,
    read_marker_locations,
)
from crossfeed.storage.records import read_capture_records, read_view_snapshot


class StorageMismatchError(TransientError):
    """The object store does not belong to the metadata store."""


def check_marker(storage: PipelineStorage, adds_marker: bool = True) -> None:
    """Raise `StorageMismatchError` unless `storage.objects` is the pipeline's store."""
    if has_object(storage.objects, MARKER_NAME):
        return
    names = _list_head_manifests(storage.metadata) or list(_iterate_last_capture_objects(storage.metadata))
    if names and not any(has_object(storage.objects, name) for name in names):
        raise StorageMismatchError(
            f"storage.url lacks the objects of pipeline {storage.pipeline_id}, such as {names[0]}",
            "Mount the volume, or restore storage.url and storage.options. If the objects are lost, run "
            "`crossfeed drop`, after which the next start reads the sources again.",
        )
    if adds_marker:
        storage.objects.put(MARKER_NAME, storage.metadata_location.encode())


def list_lost_pipelines(config: Config) -> list[str]:
    """Return the ids of the pipelines of `config` whose records the metadata store has lost."""
    if has_pipeline(config):
        return []
    locations = read_marker_locations(config.storage)
    locations |= {item.pipeline_id: item.metadata_location for item in read_id_files(config).values()}
    return [key for key, location in locations.items() if location == format_metadata_location(config)]


def has_object(store: ObjectStore, name: str) -> bool:
    try:
        store.get(name, 0, 1)
    except ObjectNotFoundError:
        return False
    return True


def _list_head_manifests(metadata: MetadataStore) -> list[str]:
    heads = (record.manifest for record in read_view_snapshot(metadata).groups.values())
    return [f"{head.name}-0" for head in heads if head.sequence]


def _iterate_last_capture_objects(metadata: MetadataStore) -> Iterator[str]:
    for record in read_capture_records(metadata).values():
        for stream in (record.log, record.state):
            if stream.next_sequence > stream.first_sequence:
                yield stream.get_name(stream.next_sequence - 1)
        for backfill in record.backfills:
            yield from backfill.list_chunk_names()[-1:]
