"""The records of a pipeline, as its objects have them.

| Records | Where | Written |
|---|---|---|
| The catalog and the views | The history's last copy | Before the commit is applied |
| A capture | The header of its last segment, or a later record copy | Before the record is |
| An export | Its last record copy | Before its location is claimed, and before a version is published |

So each is at least as new as what any reader, view or source has seen of it. It may never have been
committed, but then it continues the last committed value, and its objects were written before it.
"""

import logging
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from crossfeed.cluster.capture.retention import abandon_log
from crossfeed.model.concurrency import map_in_threads
from crossfeed.model.errors import UnreadableObjectError
from crossfeed.storage.encoding import read_header
from crossfeed.storage.export_record import EXPORT_RECORD_PREFIX, ExportRecord
from crossfeed.storage.object_store import ObjectStore
from crossfeed.storage.record_copies import RecordCopy, list_record_copies
from crossfeed.storage.records import CAPTURE_RECORD_PREFIX, CaptureRecord, ShardId, ViewSnapshot
from crossfeed.storage.segments import is_stream_name, parse_stream_name, read_segment_record

RecordT = TypeVar("RecordT")

EPOCH_MARGIN = 1000
"""Epochs and writers that have written no object may follow the last one that has."""
_THREAD_COUNT = 16
_logger = logging.getLogger(__name__)


def list_capture_objects(objects: ObjectStore) -> dict[ShardId, set[str]]:
    names = defaultdict(set)
    for name in filter(is_stream_name, objects.list_names(CAPTURE_RECORD_PREFIX)):
        if (path := name.split("/"))[2].isdecimal():
            names[ShardId(path[1], int(path[2]))].add(name)
    return names


def restore_capture_records(objects: ObjectStore) -> dict[ShardId, CaptureRecord]:
    """A shard whose log lacks an object gets a new log."""

    def restore_record(shard_id: ShardId) -> CaptureRecord | None:
        shard_names = names.get(shard_id, set())
        if (record := _read_last_record(objects, shard_id, shard_names, copies[shard_id.key])) is None:
            return None
        if record.checkpoint and not shard_names.issuperset(_iterate_log_names(record)):
            record = abandon_log(record, "the restored log lacks an object")
        writers = [parse_stream_name(name)[2] for name in shard_names]
        return replace(record, writer=max([record.writer, *writers]) + EPOCH_MARGIN)

    names, copies = list_capture_objects(objects), list_record_copies(objects, CAPTURE_RECORD_PREFIX)
    paths = [key.split("/") for key in copies]
    shard_ids = list(names.keys() | {ShardId(source, int(shard)) for _, source, shard in paths})
    records = zip(shard_ids, map_in_threads(restore_record, shard_ids, _THREAD_COUNT), strict=True)
    return {shard_id: record for shard_id, record in records if record}


def restore_export_records(objects: ObjectStore) -> dict[str, ExportRecord]:
    """An export whose published version has no readable copy reports another writer."""
    copies_by_key = list_record_copies(objects, EXPORT_RECORD_PREFIX)
    records = {key: _read_last_copy(objects, copies, ExportRecord) for key, copies in copies_by_key.items()}
    return {key: record for key, record in records.items() if record}


def _read_last_copy(
    objects: ObjectStore, copies: list[RecordCopy], record_type: type[RecordT]
) -> RecordT | None:
    """A power cut can leave a part of a copy, on which nothing depends yet."""
    for copy in reversed(copies):
        try:
            return read_header(objects, copy.name, record_type)[0]
        except UnreadableObjectError as error:
            _logger.warning("%s", error)
    return None


def find_missing_log(views: ViewSnapshot, captures: Mapping[ShardId, CaptureRecord]) -> ShardId | None:
    """Return a shard whose log ends before a view's cursor, as in a copy of the bucket that is not atomic."""
    records = [*views.records.values(), *views.mirror_records.values()]
    for cursor in (cursor for record in records for cursor in record.latest.cursors):
        if (capture := captures.get(cursor.shard_id)) is None:
            return cursor.shard_id
        checkpoint = capture.checkpoint
        end = checkpoint.position.log_offset if checkpoint else (capture.first_generation, 0)
        if cursor.sequence > capture.log.next_sequence or cursor.position.log_offset > end:
            return cursor.shard_id
    return None


def _read_last_record(
    objects: ObjectStore, shard_id: ShardId, names: Collection[str], copies: list[RecordCopy]
) -> CaptureRecord | None:
    """Of one writer's records with the same log, the copy follows the one in the segment."""
    copied = _read_last_copy(objects, copies, CaptureRecord)
    segments = [
        (writer, sequence, name)
        for name in names
        for prefix, sequence, writer in [parse_stream_name(name)]
        if prefix == f"{shard_id.key}/log"
    ]
    for writer, sequence, name in sorted(segments, reverse=True):
        if copied and (writer, sequence) < (copied.writer, copied.log.next_sequence):
            break
        try:
            encoded = read_segment_record(objects, name)
        except UnreadableObjectError as error:  # A crash can leave a part of the last segment.
            _logger.warning("%s", error)
            continue
        if encoded:
            return msgspec.msgpack.decode(encoded, type=CaptureRecord)
    return copied


def _iterate_log_names(record: CaptureRecord) -> Iterator[str]:
    for stream in (record.log, record.state):
        yield from map(stream.get_name, range(stream.first_sequence, stream.next_sequence))
