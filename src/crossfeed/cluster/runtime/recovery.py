"""Recovery from outdated metadata (see `crossfeed.storage.history`), by loading every view again.

It keeps the pipeline's id and its applied definitions, and discards the builds and the logs. Any node that
starts may run it. Each step can be repeated, and is fenced by the era's `HistoryRecord`, so a paused node
writes nothing once another has finished. No object is deleted until the views are published again.
"""

import dataclasses
import logging
import time
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.capture.retention import abandon_log
from crossfeed.cluster.runtime.lease import (
    COORDINATOR_FENCE_KEY,
    COORDINATOR_LEASE_KEY,
    EXPORTER_LEASE_KEY,
    LEASE_DURATION,
)
from crossfeed.cluster.transport.messages import Attempt
from crossfeed.model.errors import FencedError, TransientError
from crossfeed.storage.definition_records import DefinitionProblem, store_problem
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.history import (
    GENERATIONS_PER_ERA,
    HISTORY_KEY,
    NUMBERS_PER_ERA,
    OUTDATED_KEY,
    PREPARED_KEY,
    HistoryRecord,
    get_era,
    read_history,
    read_history_copy,
    roll_forward,
    write_history_copy,
)
from crossfeed.storage.marker import check_marker
from crossfeed.storage.owned_record import OwnedRecord
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CAPTURE_RECORD_PREFIX,
    CATALOG_KEY,
    VIEW_RECORD_PREFIX,
    CaptureRecord,
    Catalog,
    LeaseRecord,
    ShardId,
    read_capture_records,
)
from crossfeed.storage.segments import Stream, is_stream_name, parse_stream_name
from crossfeed.storage.serving_records import SERVING_PREFIX

_CAUSE = "the metadata store had lost commits"
_DEFINITIONS_NOTICE = "the definitions are the backup's until `crossfeed apply` or `run` applies a file"
_logger = logging.getLogger(__name__)


def recover_if_outdated(storage: PipelineStorage) -> PipelineStorage:
    """Return `storage` in its current era. If the object store is down, `PipelineGuard` checks it later."""
    while True:
        copy = _try_read_copy(storage)
        state = read_history(storage.metadata, copy)
        if state.pipeline_id != storage.pipeline_id:
            return storage
        if not state.needs_recovery:
            roll_forward(storage.metadata, state, copy)
            return dataclasses.replace(storage, era=state.record.era)
        check_marker(storage, adds_marker=False)
        if state.outdated_era is None:
            metadata = FencedMetadataStore(storage.metadata, HISTORY_KEY, state.revision)
            with suppress(FencedError):
                _reset_records(dataclasses.replace(storage, metadata=metadata), state.record)
            continue
        time.sleep(LEASE_DURATION)
        if read_history_copy(storage.objects) != copy:
            _logger.warning("the metadata is outdated, and another node is writing to storage.url")
            continue
        _logger.error(
            "%s, as after the restore of a backup. Every view is loaded again, and %s. An export that "
            "reports another writer needs its table deleted",
            _CAUSE,
            _DEFINITIONS_NOTICE,
        )
        record = HistoryRecord(max(state.record.era, state.outdated_era, copy.era) + 1)
        writes = {HISTORY_KEY: msgspec.msgpack.encode(record), OUTDATED_KEY: None, PREPARED_KEY: None}
        storage.metadata.commit_transaction({HISTORY_KEY: state.revision}, writes)


def discard_outdated_builds(storage: PipelineStorage) -> None:
    """For a backup that still needs migration, which would read objects that have been deleted since."""
    state = read_history(storage.metadata, copy := _try_read_copy(storage))
    roll_forward(storage.metadata, state, copy)
    if state.outdated_era is not None:
        metadata = FencedMetadataStore(storage.metadata, HISTORY_KEY, state.revision)
        with suppress(FencedError):
            for key in metadata.get_prefix(VIEW_RECORD_PREFIX):
                metadata.delete(key)


def _try_read_copy(storage: PipelineStorage) -> HistoryRecord:
    with suppress(TransientError):
        return read_history_copy(storage.objects)
    return HistoryRecord()


def is_view_object_of_earlier_era(name: str, era: int) -> bool:
    return Attempt.is_object_name(name) and get_era(Attempt.parse_object_name(name).epoch) < era


def delete_objects_of_earlier_eras(storage: PipelineStorage) -> None:
    """A shard that was added after the last recovery numbers its writers from 0, so its own era counts."""
    objects = storage.objects
    names = objects.list_names(VIEW_RECORD_PREFIX)
    objects.delete([name for name in names if is_view_object_of_earlier_era(name, storage.era)])
    for shard_id, record in read_capture_records(storage.metadata).items():
        names = list(filter(is_stream_name, objects.list_names(shard_id.key)))
        objects.delete(
            [name for name in names if get_era(parse_stream_name(name)[2]) < get_era(record.writer)]
        )


def _reset_records(storage: PipelineStorage, record: HistoryRecord) -> None:
    """The listings find the builds and the shards that only the lost commits had."""
    metadata, objects, epoch = storage.metadata, storage.objects, record.era * NUMBERS_PER_ERA
    write_history_copy(objects, record)
    lease = msgspec.msgpack.encode(LeaseRecord(epoch, "", None, is_released=True))
    fence = msgspec.msgpack.encode(epoch)
    metadata.commit_transaction(
        {}, {COORDINATOR_FENCE_KEY: fence, COORDINATOR_LEASE_KEY: lease, EXPORTER_LEASE_KEY: lease}
    )
    paths = [name.split("/") for name in objects.list_names(CAPTURE_RECORD_PREFIX) if is_stream_name(name)]
    listed_ids = {ShardId(path[1], int(path[2])) for path in paths if path[2].isdecimal()}
    for shard_id in listed_ids | read_capture_records(metadata).keys():
        _reset_capture_record(storage, shard_id, record.era)
    directories = {name.split("/")[2] for name in objects.list_names(VIEW_RECORD_PREFIX)}
    last_build = max(map(int, filter(str.isdecimal, directories)), default=0)

    def remove_builds(stored: Catalog | None) -> Catalog:
        catalog = stored or Catalog()
        return replace(catalog.replace_builds(()), next_build=max(catalog.next_build, last_build + 1))

    OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, remove_builds)
    for key in [*metadata.get_prefix(VIEW_RECORD_PREFIX), *metadata.get_prefix(SERVING_PREFIX)]:
        metadata.delete(key)
    store_problem(metadata, DefinitionProblem("the restored pipeline", _DEFINITIONS_NOTICE, is_pending=True))
    metadata.commit_transaction({}, {HISTORY_KEY: msgspec.msgpack.encode(replace(record, sequence=1))})


def _reset_capture_record(storage: PipelineStorage, shard_id: ShardId, era: int) -> None:
    def reset_record(stored: CaptureRecord | None) -> CaptureRecord:
        record = stored or CaptureRecord(0, Stream(f"{shard_id.key}/log"), Stream(f"{shard_id.key}/state"))
        return replace(
            abandon_log(record, _CAUSE) if record.checkpoint else record,
            writer=era * NUMBERS_PER_ERA,
            first_generation=era * GENERATIONS_PER_ERA,
            backfills=(),
        )

    OwnedRecord.acquire(storage.metadata, shard_id.key, CaptureRecord, reset_record)
