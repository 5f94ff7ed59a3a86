"""Recovery from outdated metadata (see `crossfeed.storage.history`).

It restores the records from the objects (see `restoration`). If those lack a commit too, it keeps only the
pipeline's id and its applied definitions, and every view is loaded again in a new era. No object is then
deleted until the views are published again.

Any node that starts may run it. Each step can be repeated, and is fenced by the recovery's `HistoryRecord`,
so a paused node writes nothing once another has finished.
"""

import dataclasses
import logging
import time
from collections.abc import Mapping, Sequence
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
from crossfeed.cluster.runtime.restoration import (
    list_capture_objects,
    list_copied_shards,
    restore_capture_records,
    restore_export_records,
    skip_poll_numbers,
    withhold_views,
)
from crossfeed.cluster.transport.messages import Attempt
from crossfeed.model.errors import FencedError, TransientError, UnreadableObjectError
from crossfeed.storage.definition_records import DEFINITIONS_PREFIX, DefinitionProblem, store_problem
from crossfeed.storage.fencing import FencedMetadataStore
from crossfeed.storage.history import (
    EPOCH_MARGIN,
    GENERATIONS_PER_ERA,
    HISTORY_KEY,
    NUMBERS_PER_ERA,
    OUTDATED_KEY,
    PREPARED_KEY,
    RESTORE_KEY,
    HistoryRecord,
    HistoryState,
    compute_clock_number,
    find_copied_value,
    find_last_commit,
    get_era,
    read_copied_values,
    read_history,
    read_history_copy,
    roll_forward,
    write_history_copy,
)
from crossfeed.storage.marker import check_marker
from crossfeed.storage.metadata_store import MAX_TRANSACTION_KEY_COUNT, MetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.ownership import LastRestore, read_last_restore, write_last_restore
from crossfeed.storage.packed_records import encode_group_record
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import (
    CAPTURE_RECORD_PREFIX,
    CATALOG_KEY,
    PIPELINE_KEY,
    VIEW_RECORD_PREFIX,
    VIEWS_PREFIX,
    CaptureRecord,
    Catalog,
    LeaseRecord,
    ShardId,
    get_view_key,
    read_capture_records,
    read_view_snapshot,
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
            return dataclasses.replace(storage, era=state.record.era, first_epoch=state.record.first_epoch)
        check_marker(storage, adds_marker=False)
        last_restore = None if state.is_restore_requested else read_last_restore(storage.objects)
        if last_restore and last_restore.record > state.record:
            if read_history(storage.metadata).revision != state.revision:
                continue  # That restore has just run in this metadata store.
            raise last_restore.build_error(storage.pipeline_id)
        if state.lost_record is None:
            metadata = FencedMetadataStore(storage.metadata, HISTORY_KEY, state.revision)
            with suppress(FencedError):
                if state.is_restore_requested:
                    write_last_restore(storage.objects, LastRestore(state.record, storage.metadata_location))
                write_history_copy(storage.objects, state.record)
                recover_records = _restore_records if state.record.first_epoch else _reset_records
                recover_records(dataclasses.replace(storage, metadata=metadata), state)
            continue
        time.sleep(LEASE_DURATION)
        if read_history_copy(storage.objects) != copy:
            _logger.warning("the metadata is outdated, and another node is writing to storage.url")
            continue
        latest = read_history(storage.metadata, copy)  # A running node may have reported a later record.
        if latest.revision == state.revision and (lost_record := latest.lost_record):
            record = HistoryRecord(max(state.record.era, lost_record.era, copy.era) + 1)
            # The application of the last copied commit has incremented the record once more.
            if copy.increment_sequence() >= max(state.record, lost_record) and copy.epoch:
                min_epoch = compute_clock_number(copy.era) if latest.is_restore_requested else 0
                record = HistoryRecord(copy.era, *[max(copy.epoch + EPOCH_MARGIN, min_epoch)] * 2)
            writes = {HISTORY_KEY: msgspec.msgpack.encode(record), OUTDATED_KEY: None, PREPARED_KEY: None}
            storage.metadata.commit_transaction({HISTORY_KEY: state.revision}, writes)


def discard_outdated_builds(storage: PipelineStorage) -> None:
    """For a backup that still needs migration, which would read objects that have been deleted since."""
    state = read_history(storage.metadata, copy := _try_read_copy(storage))
    roll_forward(storage.metadata, state, copy)
    if state.lost_record is not None:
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


def _restore_records(storage: PipelineStorage, state: HistoryState) -> None:
    """Write the records that the objects have. If they are incomplete, go on with a new era."""
    metadata, objects, record = storage.metadata, storage.objects, state.record
    exports = restore_export_records(objects)
    lease = read_record(metadata, EXPORTER_LEASE_KEY, LeaseRecord)
    exporter_epoch = max([lease.epoch if lease else 0, *(item.epoch for item in exports.values())])
    _release_leases(metadata, record.epoch, exporter_epoch + EPOCH_MARGIN)
    _replace_records(metadata, [], {key: msgspec.msgpack.encode(item) for key, item in exports.items()})
    try:
        if (commit := find_last_commit(objects)) is None or (values := read_copied_values(objects)) is None:
            raise UnreadableObjectError("the last commit has no copy of its records", "")
        del values[PIPELINE_KEY]
        _replace_records(metadata, [VIEWS_PREFIX, SERVING_PREFIX, DEFINITIONS_PREFIX], values)
        views = read_view_snapshot(metadata).select_mirror_sets()
        captures = restore_capture_records(objects, views, commit[0])
    except UnreadableObjectError as error:
        _logger.error("the records cannot be restored from the objects: %s", error.message)
        metadata.commit_transaction({}, {HISTORY_KEY: msgspec.msgpack.encode(HistoryRecord(record.era + 1))})
        return
    encoded = {}
    if state.is_restore_requested:
        captures = {shard_id: skip_poll_numbers(item) for shard_id, item in captures.items()}
        groups = withhold_views(read_view_snapshot(metadata), captures.values(), time.time())
        encoded = {get_view_key(item.group): encode_group_record(item) for item in groups}
    encoded |= {shard_id.key: msgspec.msgpack.encode(item) for shard_id, item in captures.items()}
    _replace_records(metadata, [CAPTURE_RECORD_PREFIX], encoded)
    _finish_recovery(metadata, record)
    _logger.warning("%s. Its records have been restored from the objects", _CAUSE)


def _finish_recovery(metadata: MetadataStore, record: HistoryRecord) -> None:
    writes = {HISTORY_KEY: msgspec.msgpack.encode(record.increment_sequence()), RESTORE_KEY: None}
    metadata.commit_transaction({}, writes)


def _replace_records(metadata: MetadataStore, prefixes: Sequence[str], values: Mapping[str, bytes]) -> None:
    """Write `values`, and delete the other keys that have one of `prefixes`."""
    writes = [
        *({key: None for prefix in prefixes for key in metadata.get_prefix(prefix)} | dict(values)).items()
    ]
    for start in range(0, len(writes), MAX_TRANSACTION_KEY_COUNT):
        metadata.commit_transaction({}, dict(writes[start : start + MAX_TRANSACTION_KEY_COUNT]))


def _release_leases(metadata: MetadataStore, epoch: int, exporter_epoch: int) -> None:
    writes = {
        key: msgspec.msgpack.encode(LeaseRecord(key_epoch, "", None, is_released=True))
        for key, key_epoch in ((COORDINATOR_LEASE_KEY, epoch), (EXPORTER_LEASE_KEY, exporter_epoch))
    }
    metadata.commit_transaction({}, writes | {COORDINATOR_FENCE_KEY: msgspec.msgpack.encode(epoch)})


def _reset_records(storage: PipelineStorage, state: HistoryState) -> None:
    """The listings find the builds and the shards that only the lost commits had."""
    _logger.error(
        "%s, as after the restore of a backup. Every view is loaded again, and %s. An export that "
        "reports another writer needs its table deleted",
        _CAUSE,
        _DEFINITIONS_NOTICE,
    )
    metadata, objects, record = storage.metadata, storage.objects, state.record
    epoch = compute_clock_number(record.era) if state.is_restore_requested else record.era * NUMBERS_PER_ERA
    _release_leases(metadata, epoch, epoch)
    listed_ids = list_capture_objects(objects).keys() | list_copied_shards(objects)
    for shard_id in listed_ids | read_capture_records(metadata).keys():
        _reset_capture_record(storage, shard_id, record.era)
    directories = {name.split("/")[2] for name in objects.list_names(VIEW_RECORD_PREFIX)}
    last_build = max(map(int, filter(str.isdecimal, directories)), default=0)

    def remove_builds(stored: Catalog | None) -> Catalog:
        copied = None if stored else find_copied_value(objects, CATALOG_KEY)
        catalog = msgspec.msgpack.decode(copied, type=Catalog) if copied else stored or Catalog()
        return replace(catalog.replace_builds(()), next_build=max(catalog.next_build, last_build + 1))

    OwnedRecord.acquire(metadata, CATALOG_KEY, Catalog, remove_builds)
    for key in [*metadata.get_prefix(VIEW_RECORD_PREFIX), *metadata.get_prefix(SERVING_PREFIX)]:
        metadata.delete(key)
    store_problem(metadata, DefinitionProblem("the restored pipeline", _DEFINITIONS_NOTICE, is_pending=True))
    _finish_recovery(metadata, record)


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
